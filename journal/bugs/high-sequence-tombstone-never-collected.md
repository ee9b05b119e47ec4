# The tombstone of a VM with a high `sequence` is never collected

**Promise:** C34.

**Trigger:** plain use. A managed VM is attached with sequence 2^62, which H5 permits, and detached. `tombstone_retention` is 2s.

**Expected:** collection after a few seconds.

**Got:** all four nodes still have the tombstone after 20 s, and the switches keep the tenant segment. By the code, each such deletion stays in memory and on disk until fabric time passes its number, in 2116.

**Runs:** 3 of 3. Control (sequence 100): 0 of 2.

**Cause:** `IsCollectable` needs the number below the floor (internal/core/fabric/records.go:59). docs/protocol.md states that rule, but docs/hosts.md permits such numbers without a warning.

**Fix:** refuse a `sequence` far above the Unix time in nanoseconds (`sequenceHeadroom`, internal/rack/vms.go).

**Same mistake:** none found.

## Fix

A record whose number is not the current time has a revision, and collection compares that with the floor ([rack-revisions](../rack-revisions.md)). Refusing high numbers would have broken a documented range.
A VM that a rack process of 0e3c786 has attached has no revision, so its tombstone stays unless it moves first.

Test: `test/bugs/recovery/high-sequence-tombstone-never-collected.py`.

Found by an independent tester (a model).
