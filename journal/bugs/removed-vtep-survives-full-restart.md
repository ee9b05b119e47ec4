# A removed VTEP's addresses stay after a restart of every node

- **Found by:** an independent tester (a model), at 0e3c786. `test/bugs/gateway/removed_vtep_survives_full_restart.py` shows it.
- **Showed:** They were still live after 30 s (X15).
- **Cause:** Only attachments showed that a rack is a third party's, and no disk holds them.

## Fix

The same as for [a removed rack after a restore](restored-address-of-removed-rack-stays.md).
