# An old timeout withdraws a later stay that only the switches have

Found by an independent tester (a model). `test/bugs/recovery/old_timeout_withdraws_only_copy.py` shows it.

- **Promise:** B4, C16, C18.
- **Trigger:** that of [the old timeout](old-timeout-withdraws-returned-vm.md), until reflector 1 has acknowledged the later stay alone. Reflector 1 then restarts with an empty disk, and the mesh connects before the switches.
- **Expected:** the switches' copies restore the address.
- **Got:** the copy becomes a tombstone. Switch 3 lacks the address until the VM's own switch reconnects, 3 s later in the script.
- **Runs:** 3 of 3 fail. `--control`, which keeps the disk, passes (1 run).
- **Cause:** `hasTimedOut` (internal/replication/replica/server_timeouts.go) assumes that the merged tables of all reflectors have each acknowledged stay. A reflector with an empty disk counts as merged.
- **0e3c786:** passes, so this is a regression. 9e7446b has it too.

## Fix

A reflector converts a copy only if no reflector has started after the timeout. Each acknowledged stay is then in some table that it has merged. The three `higher-number-*` scenarios still pass. Test: the script.

A first attempt gave a revision to each managed stay that a link outage had delayed. It was undone, because [a restart renewed that claim](unsaved-delayed-claim-overrides-later-stay.md), and [an upgrading fabric refused it](link-outage-refuses-vm-during-upgrade.md).
