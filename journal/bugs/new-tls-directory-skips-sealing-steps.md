# One edit of `tls_directory` and `secret` cuts off the first restarted node

Found by a tester (a model).

- **Symptom:** It accepted only the new secret, and all others only the old one.
- **Cause:** With other TLS paths, the change of sealing was left to the restart, without its steps.
- **Fix:** A node that seals already takes the change in steps, from its present file. If that lacks the secret, `config apply` fails before any change, and names the file.
- **Tests:** `test/bugs/clients/new_tls_directory_skips_sealing_steps.py`.
