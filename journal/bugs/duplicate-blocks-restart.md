# A duplicate that is not frozen can block the restart of its rack process

Found by an independent tester (a model). `test/bugs/operator/duplicate_blocks_restart.py` shows it.

- **Promise:** O14; docs/operations.md: a node with VMs without traffic restarts. That page also lets the command fail for "another reason".
- **Trigger:** No fault. Two guests that send frames have one MAC. `evpn restart` includes the rack process of the one without the address.
- **Got:** The command exits 2 after `--settle-timeout` with "pending announcements", and does not name the duplicate.
- **Runs:** 2 of 10 fail with a timeout of 20 s. So do 3 of 16 with the default of a minute, for a fixed rack and `--admin`. `--control` passes 3 of 3.
- **Cause:** Both racks reclaim every 8 s, at almost the same instant. While the same one wins, the other guest stays `pending`. `restart` tolerates that only for a [frozen address](frozen-duplicate-blocks-restart.md).
- **0e3c786:** 4 of 6 fail.

**Fixed:** [the rack reports the duplicate](../guards-in-nodes.md).
