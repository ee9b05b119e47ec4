# A switch that receives no UDP blocks the recoveries of other nodes without a bound

Found by an independent tester (a model). `test/bugs/recovery/one_way_udp_blocks_recovery.py` shows it.

- **Promise:** C30, C31. docs/protocol.md, Exclusion, bounds the wait for a session without an answer by 32.5 s.
- **Trigger:** a packet filter drops the datagrams to switch 4. Its TCP and its outbound datagrams work. Reflector 2, reflector 1 and switch 3 then restart in turn, with intact disks.
- **Expected:** each serves, at the latest after the exclusion of switch 4.
- **Got:** reflector 1 and switch 3 do not serve in the 90 s and 45 s observed. Reflector 2 reports `source_awaited` for switch 4, whose session it lists as `synchronized` with BFD in `init`. Every node settles 0.5 s after the filter is removed.
- **Second trigger:** the datagrams from reflector 2 are dropped, and one switch and then reflector 1 restart. Reflector 1 does not serve, and no new VM becomes `durable` (9 of 9 runs, up to 100 s observed).
- **Runs:** 3 of 3 fail. `--control`, which drops both directions, passes 2 of 2.
- **Cause:** a new session works for 300 ms without BFD, and the switch answers a marker in that time. It then suspends the session, and `Feed.Flush` (internal/replication/replica/client_copies.go) answers no further one.
  The reflector never suspends it, because the switch's BFD Down packets renew `heardAt` in `Peering.ReceiveBFD` (internal/link/peering/peering.go).
  `Tracker.GetProgress` (internal/replication/readiness/absence.go) returns `Delivered` for any session that was flushed once, so the exclusion timer does not run.
  For the same reason, reflector 1 never excludes reflector 2, which has answered its direct marker but not that of its round.
- **0e3c786:** has it for the reflector (1 run of each trigger). Its switch 3 serves.

## Fix

A session whose BFD is not up after 40 intervals is suspended, whatever it receives. The peer then answers no probe, and is skipped.
An unanswered marker also counts towards the exclusion of a session that was flushed before.

Tests: the script, and `TestFlushedSessionThatLeavesAMarkerUnansweredMakesNoProgress`.
