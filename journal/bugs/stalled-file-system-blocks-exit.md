# A stalled FUSE `data_dir` keeps a rack process from ending

A tester (a model) found it. `test/bugs/storage/stalled_file_system_blocks_exit.py` shows it.

- **Showed:** not even SIGKILL ended it, and a restart stopped all forwarding.
- **Cause:** the periodic `stat` ran in the process itself, and did not count as a stall.
- **Fix:** the child process does every access after the start, and a check counts like a write. See [the rules for disks](../disk-rules.md).
- **Tests:** the script.
