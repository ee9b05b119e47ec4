# A switch that an upgrade has skipped misses moves silently

**Trigger:** a switch is down during `evpn restart --all`, and returns with 0e3c786. A managed VM then migrates between upgraded racks.

**Got:** the switch keeps the old location, and it and its reflectors are settled.

**Cause and fix:** as for [an old reflector](old-reflector-counts-as-second-replica.md). The refused switch makes its links standby, so its racks use their other switches.
`evpn restart` upgrades a refused node without `--force`, although it cannot settle first.

**Failed attempt:** with two refused nodes, the restart of the first waited for its session with the second. A restart now awaits no session that the node itself refuses.

**Cost:** a rack whose only working switch is refused is cut off. So `evpn restart` upgrades no rack process while a switch of 0e3c786 answers.

Found by an independent tester (a model). `test/bugs/operator/skipped_switch_misses_moves_after_upgrade.py` and `TestRestartAwaitsNoRefusedPeer` show it.
