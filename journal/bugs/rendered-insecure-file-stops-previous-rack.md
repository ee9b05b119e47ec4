# The rendered file of an insecure inventory stops a rack process of 0.4

- **Promise:** O35, O23.
- **Trigger:** An inventory has `insecure: true` and a rack process beyond loopback. Step 1 of the upgrade refuses its file of 0.4, and the changelog says to render it again. That process then crashes, or its machine reboots, before step 6.
- **Got:** It exits at each start with `insecure: unknown key`, so its VMs have no traffic until somebody edits the file. New in 0.5.
- **Cause:** `buildNodes` in `internal/ops/deploy/nodes.go` writes `insecure: true`, which a rack process of 0.4 refuses. Both releases read `sealing: off`.
- **Fix:** the file has `sealing: off`. The only other new key of a node's file, `retired_racks`, is rendered only if the inventory has it.

Found by a tester (a model). Test: `test/bugs/operator/rendered_insecure_file_stops_previous_rack.py`.
