# A stalled record log hangs a switch's restart

**Promise:** O14, O15, C39. Found by a tester (a model).

**Showed:** the disk of the switches' `STATE_DIRECTORY` stalled, and one VM moved. `evpn restart` then stopped a working switch, which hung in `execve` with its sockets closed. Another outlasted SIGTERM and SIGKILL. Every switch of the tenant segment writes at each move. It is a regression of 9ba409b0: 0.4 and a7c49262 pass.

**Cause:** a thread of the switch's own process writes the log. `checkDisksAndSettings` refuses a restart only for a stalled drain file, which a unit has on another path.

**Fix:** a restart is refused unless the log's disk answers a write within 1 s, as for a reflector's store and the drain file.

**The exit** after a signal needed a child process, as the VM store has: see [the rules for the log](../switch-record-log.md#the-rules-for-disks).

**Tests:** `storage/stalled_record_log_blocks_switch_restart` and `storage/stalled_record_log_blocks_switch_exit`.
