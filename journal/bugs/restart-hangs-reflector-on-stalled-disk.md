# `evpn restart` hangs a reflector with a stalled disk

A tester (a model) found it. `test/bugs/storage/restart_hangs_reflector_on_stalled_disk.py` shows it.

- **Showed:** it closed its sessions and its API, and did not exit.
- **Cause:** no check preceded the restart, and `Store.Close` waited without a timeout.
- **Fix:** the restart is refused unless the store answers within 5 s, and `Close` waits for 10 s. A thread in a stalled system call still delays the exit at a signal. See [the rules for disks](../disk-rules.md).
- **Tests:** the script.
