# A restarted site serves older locations

**Found** by a tester (a model), in 0.4. A site's reflector and switch crash around durable moves in another site, and start before their path to it works. The switch had all 20 moves, and served the former rack for 19 until the heal. No disk was lost.

**Cause,** by the tester's reading: a switch stores nothing, and a reflector that is not one of the two acknowledging disks commits only every 500 ms. The recovery skips the silent sites.

**Fix:** [the switch logs its moves](../switch-record-log.md), which has the costs and what remains. The script stops the reflector before the last three moves, because on a slow host a commit covered all of them in 2 runs.

**Test:** `core/restarted_site_takes_older_location`, and `edge.TestRestartedSwitchTakesNoOlderLocation`.
