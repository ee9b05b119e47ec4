# A restart into 0.3 drops every VM of a rack process

A tester (a model) found it. `test/bugs/storage/restart_with_previous_binary_drops_vms.py` shows it.

- **Showed:** the command exited 0, and the process was settled without a VM.
- **Cause:** rack processes were exempt from the comparison of session versions.
- **Fix:** they refuse a binary with a lower one. See [the rules for disks](../disk-rules.md).
- **Tests:** the script.
