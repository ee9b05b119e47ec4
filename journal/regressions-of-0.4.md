# Heals and recoveries on a busy host

## Problem

A tester (a model) found 0.4 slower than 0.3 in `scenarios/load/heal-on-busy-host.yaml` and `recovery-on-busy-host.yaml`, each on 4 saturated cores. Its profiles gave three causes:

1. [A rack takes a recovering reflector for none](bugs/backlog-waits-for-recovery.md).
2. A reflector's GOGC had fallen from 50 to 25, which saves 29 MB in the reference fabric. Its collector took 2.6 times the CPU time.
3. [Input batching](input-batching.md) delays each step of the chain of requests and markers that a heal or a recovery consists of.

## Decisions

- **The collector.** A reflector now uses the switch's rule with other bounds: it collects after 32 MiB of allocations, but between 25% and 50% of its live heap, and at 50% while its table arrives. A reflector of the reference fabric stays near 25%.
  A constant 50 would give the 29 MB back, and a setting that follows the recovery would tie the runtime to the state machine.
- **Batching** stops while a session of the switch synchronizes or its reflector needs copies, and while a reflector recovers or has not merged a returning one.

## Measurements

Eight labs ran at once on a 32-core VM with nothing else, each on 4 cores of its own: both scenarios for each of four builds, six times. The VM's cores waited for its host for 18 to 191 s per round, so only columns of one row compare.
"Window" has fixes 1 and 2, and "all" adds the third. The figures are late moves.

| heal: 0.3 | 0.4 | window | all | recovery: 0.3 | 0.4 | window | all |
|---|---|---|---|---|---|---|---|
| 4,562 | 2,461 | 2,052 | 284 | 13,332 | 11,679 | 7,560 | 8,087 |
| 25 | 321 | 1,590 | 240 | 11,734 | 13,058 | 11,163 | 10,982 |
| 180 | 148 | 432 | 54 | 8,931 | 7,156 | 15,014 | 1,934 |
| 4 | 420 | 21 | 42 | 8,088 | 1,956 | 1,058 | 284 |
| 0 | 52 | 43 | 2 | 3,839 | 6,000 | 7,581 | 2,744 |
| 0 | 203 | 25 | 23 | 4,810 | 1,546 | 35 | 329 |

- With all three, both scenarios had fewer late moves than 0.4 in 6 of 6 rounds. Against 0.3 the recovery is better in 6 of 6, but **the heal only in 2 of 6.**
- Fixes 1 and 2 alone are within the noise: better than 0.4 in 4 of 6 rounds of each scenario. The collector's share was not measured alone.
- The recovery scenario did not show 0.4 slower than 0.3 on this machine.
- **No build passes either scenario reliably.** Both releases do the same redundant work in a heal: the tester counted 120,000 replayed records for 12,000 new ones, and 200,000 to 350,000 copies from switches.

Not measured: what the pause of batching costs in an overload that coincides with a long recovery.
