# A process that `config apply` has skipped reconnects a retired rack

Found by a tester (a model).

**Promise:** S1, C21, O8.

**How it showed:** rack 3 is retired while its process is down. A new rack 3 of that process is applied with `--skip-unreachable`, and the machine boots with the file that it had.
A guest of the retired rack and the VNI's next tenant exchange 20 of 20 datagrams in each direction, and a VM without a device is live again. The heal of a partition has the same effect as the boot.

**Cause:** only the rack process enforces [`retired_racks`](../dormant-racks.md#the-rule). The command gives the switches the link, although it could not give that process the entry.

0.4 fails the script too.

**Fix:** `config apply` and `retire` refuse to connect a retired ID while its process does not answer. Files that are installed by hand need the same order: the rack process first.

A first version refused whenever that rack had no attachment, which would also have blocked the retirement of its dead switch. Now the rollout must add a link or its permission.

**Tests:** `test/bugs/storage/skipped_process_reconnects_retired_rack.py`, `operator.TestRolloutConnectsNoRetiredIDOfSkippedProcess`.
