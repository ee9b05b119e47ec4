# A join in a mesh partition installs an older location

**Promise:** C15, B3.

**Trigger:** reflector-1 loses reflector-2 and the switch of rack 2. A VM moves to rack 2 and is durable. 3 s later a switch that has working sessions with both reflectors joins the tenant segment. No node restarts, and no source is skipped.

**Expected:** the table takes effect with rack 2.

**Got:** it takes effect with rack 1, until a repair from reflector-2 arrives. That takes one round trip; the script lengthens it by 50 ms of TCP loss. The old rack was then answered for about 150 ms.

**Runs:** 4 of 4. Control (the same loss without the partition): 0 of 3.

**Cause:** `findUncovered` (internal/replica/client.go:168) lets reflector-1's answer cover reflector-2, because `Readiness.Unreached` describes the last round, which preceded the partition. The switch knows better: `Status.Component` has made both feeds active.

**Fix:** require an answer from each active feed, or count a connected reflector as covered only if it is in the answering reflector's component.

**Same mistake:** an address that was created on the other side is absent for the same time; not run.

## Status

Found by an independent tester (a model). `test/bugs/durability/join-in-mesh-partition-uses-old-location.py` shows it. Open.
