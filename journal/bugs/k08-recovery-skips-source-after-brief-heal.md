# K8: a recovery skips the far side of a partition

Promise: B4; C18 documents the limit.

Trigger: reflector-2 (empty disk) and switch-3 restart in a partition, which heals for milliseconds.

Expected: rack 1, or no answer; convergence within 15 s.

Got: switch-3 serves without the address until the heal.

Runs: 2 of 2 exit 1. The control heals for 2 s: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

It also fails without any heal. Passing requires waiting for absent sources, contrary to C29 and C31.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/k08_recovery_skips_source_after_brief_heal.py` shows it.

**Cause.** A reflector with an empty disk skipped the other after `recovery_timeout`, and served what its few switches had.

**Change.** A reflector that has lost its table, and has flushed no serving one, waits for each reflector that it has never flushed (`updateIntactness`, `Tracker.RequireMesh`).
Only its own round waits. It answers the markers of others, so a reflector with an intact disk recovers as before, and ends the wait. A disk now records the first recovery even of an empty table.

A first start looks the same, and must not need every reflector. It is told apart by fabric time: no switch has it, and no rack holds it.

**Cost.** Such a reflector acknowledges nothing and answers no join until the absent one returns or is retired. Of 400 `dense` seeds, 8 miss deadlines instead of 6.
The saved scenario `empty-import-compared-with-recovering-reflector` has `late_moves`: all six reflectors lose their tables, and five never reach the sixth. Narrowing the wait from
an answer in the round to any flush did not help it. `test/bugs/EXPECTED_FAILURES.tsv` lists it.

`internal/lab/sim/testdata/large/joins-wait-for-dead-reflector.yaml`, which 0e3c786 passes, has 377 late moves for the same reason. No reflector in its reach has a table, so that wait cannot be narrowed.

**Not repaired.** A reflector with an intact or an old disk still skips the far side, as it must when that side is dead. So does one whose racks and switches have all restarted with it, which looks like a first start.

**Tests.** The script, `TestReflectorThatLostItsTableSkipsNoReflector`, `TestFirstStartSkipsAnAbsentReflectorAndRecordsItsRecovery`.

**A second attempt.** A starting reflector skips nobody until some reflector hears a switch. `heal-of-1-ms-before-every-switch-is-skipped.yaml` went from 30 of 30 wrong timing streams to 0 of 10, and `internal/lab/sim` passed.
It was not kept. One switch in reach ends that wait, and the wrong answer is then the same. Reflectors with intact disks would also wait without bound for a fabric's only switch, and answer no operator's query meanwhile.
`TestJointStartFetchesEachTenantSegmentFromOneSwitch` failed with it. The other two open scenarios skip reflectors beside an intact table, and only never skipping one would repair them.

**A further fix.** In the default seed 73022459 a heal of 61 ms carried an OPEN exchange, but no probe's reply and no Introduction, and the silence went on counting.
An established session now ends it at both ends, unless the last one was refused. Test: `journal/open/heal-carries-only-an-open-exchange.yaml`, wrong in 29 of 30 timing streams before and in none after.

The expected failure `test/bugs/recovery/absent_reflector_blocks_acknowledgement.py` shows the wait for an absent reflector.
