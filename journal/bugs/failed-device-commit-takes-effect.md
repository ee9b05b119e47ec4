# A failed commit or cancellation within a rack takes effect

Found by a tester (a model).

- **Symptom:** On a stalled disk, `vm activate` failed, but had switched or dropped the standby.
- **Cause:** Both applied first, and saved afterwards.
- **Fix:** Both commit the resulting record first. Only a guest's RARP and the loss of a device still precede the save.
- **Tests:** `test/bugs/clients/failed_device_commit_takes_effect.py`.
