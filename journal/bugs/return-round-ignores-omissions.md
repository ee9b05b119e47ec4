# A starting switch completes without a source that it had reached through another reflector

- **Found by:** `join-skips-side-between-two-partitions.yaml` (every timing stream), and `source-skipped-during-own-isolation.yaml` (2 of 30). They were listed as two bugs.
- **Cause:** reflector A has skipped reflector B and the holder of a record, by its own probes. The switch had reached that holder through B a second ago, and so waits for B. B restarts, and A flushes it in a return round.
  B's answer states that it omits the holder for another `recovery_timeout`, but a return round ignored that. A reported B as reached, and the switch completed.

**Fix:** A is provisional until B's omitted sources are due, so it answers joins and completes no starting switch. That ends at most one timeout after A's own round, so a reflector that keeps restarting cannot extend it.
Both scenarios pass 30 streams. The first version also waited when A had flushed every other source before it failed, which `TestReturningReflectorIsFlushedWithoutTheOthers` forbids.

**Not built:** to count every skip from the switch's start. It would also cover a switch that has no session with B, but each restart of a switch would take 3 s while any reflector is down.
