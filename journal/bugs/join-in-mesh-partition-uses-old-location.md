# A join in a mesh partition installs an older location

**Promise:** C15, B3.

**Trigger:** reflector-1 loses reflector-2 and the switch of rack 2. A VM moves to rack 2 and is durable. 3 s later a switch that has working sessions with both reflectors joins the tenant segment. No node restarts, and no source is skipped.

**Expected:** the table takes effect with rack 2.

**Got:** it takes effect with rack 1, until a repair from reflector-2 arrives. That takes one round trip; the script lengthens it by 50 ms of TCP loss. The old rack was then answered for about 150 ms.

**Runs:** 4 of 4. Control (the same loss without the partition): 0 of 3.

**Cause:** `findUncovered` (internal/replication/replica/client.go:168) lets reflector-1's answer cover reflector-2, because `Readiness.Unreached` describes the last round, which preceded the partition. The switch knows better: `Status.Component` has made both feeds active.

**Fix:** require an answer from each active feed, or count a connected reflector as covered only if it is in the answering reflector's component.

**Same mistake:** an address that was created on the other side is absent for the same time; not run.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/join-in-mesh-partition-uses-old-location.py` shows it.

**Rule.** An answer covered the reflectors of its last round, however old that was. It now covers none that is in reach of the switch and outside the
answering reflector's component (`replica/client_components.go`). A reflector omits a serving peer from the component that it tells its switches until it has flushed it, so a join
just after a heal asks both sides too. The switch remembers that two reflectors have served apart, so a short loss of its session, or a restart, does not end the wait.

**Attempts.**

| attempt | result |
|---|---|
| Wait for a reflector that has served apart until its skip | a one-way partition delivers both Status messages, and delays joins by 3 s. 12 of 400 `dense` seeds miss deadlines, against 6. The wait now ends at silence |
| Wait until a recovering reflector is complete | it waits for the other side's skip, whose answer the join has: `late_moves` in 2 saved scenarios. It now gives a partial answer, which also repairs K48 |
| Wait for every connected reflector outside the component | one reflector with 50% loss leaves it again and again, and delays joins: 5 of 800 `loss` seeds from 31000000, against 0. A lagging reflector is now awaited only if it hears a switch that no prompt one does: 2 of 800 |
| Remember a partition that a lagging feed reports | `join-waits-for-lossy-side` is late. A lagging feed is awaited only while its session works |

**Cost.** In a partition of the mesh a join takes an answer from each side. A reflector of 0e3c786 ignores the request for partial answers, and the join then waits for its recovery.
Missed deadlines are unchanged: 0 of 600 default seeds and 6 of 400 `dense` ones, from seed 1000.

**Tests.** The script, `TestJoinAwaitsOnlyAReflectorThatTheAnswerDoesNotCover`, `TestTableIsPartiallyCompleteOnceOnlySilentSourcesRemain`, and the
scenarios `join-omits-restarted-reflector` and `route-lost-during-join` under 30 timing streams.
