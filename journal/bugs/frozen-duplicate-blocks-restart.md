# A frozen duplicate blocks the restart of its rack process

- **Promise:** O14; docs/operations.md: a node with VMs without traffic restarts.
- **Trigger:** Two guests that send frames have one MAC. `evpn duplicates freeze` keeps one. `evpn restart` includes the rack process of the other.
- **Expected:** The rack process restarts, as it does without the freeze.
- **Got:** The command exits 2 after `--settle-timeout` with "pending announcements in rack 2", and restarts nothing. So does a second run. The message does not name the freeze. An emulated VM does not block it.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** The rack's switches do not advertise the frozen address, so the announcement stays pending. `countUnservedVMs` (internal/rack) does not count it as refused, and `isLasting` (internal/ops/operator/restart.go) does not accept `announcements_pending`.
- **0e3c786:** It has the bug (1 run).

Found by an independent tester (a model). `test/bugs/operator/frozen_duplicate_blocks_restart.py` shows it.

## Fix

Before each batch of rack processes, `restart` asks the switches for their frozen addresses. It tolerates as many pending announcements in a rack as that has active VMs with one. Tests: the script, and `TestRestartAwaitsOnlyAnnouncementsThatCanBeAccepted`.

Cost: one request to each switch per batch. With `--admin` and no socket of a switch of that rack, the restart still needs `--force`.
A refusal code for a freeze was not tried: a rack process of 0e3c786 drops a whole verdict packet that has an unknown code.

[The rack now reports this itself](../guards-in-nodes.md). Test: `test/bugs/operator/frozen_duplicate_blocks_restart_by_socket.py`.
