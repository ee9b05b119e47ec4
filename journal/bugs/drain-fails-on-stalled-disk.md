# On a stalled disk `evpn drain` fails, and takes effect

A tester (a model) found it. `test/bugs/storage/drain_fails_on_stalled_disk.py` shows it.

- **Showed:** it exited 2 with "context deadline exceeded".
- **Cause:** the request waited for the drain file without a timeout.
- **Fix:** it waits for 1 s, and then warns as for any failed save. A failed save is repeated each second, and a restart is refused while one is stalled. See [the rules for disks](../disk-rules.md).
- **Tests:** the script.
