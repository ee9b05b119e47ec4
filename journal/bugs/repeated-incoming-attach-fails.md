# A repeated attach with `incoming` is refused

Found by a tester (a model).

- **Symptom:** Once the source was detached, it failed as having other settings.
- **Cause:** It read the settings again, and got none.
- **Fix:** A repetition takes those of its own port. The script waited for the withdrawal of the address, which now moves to the destination at once, so it waits until that has left the source.
- **Tests:** `test/bugs/clients/repeated_incoming_attach_fails.py`.
