# Wrong answers of random seeds that are not traced

Found by random simulation. Open. Each has a scenario `journal/open/untraced-seed-N.yaml`. Most of those still have over 20 faults after shrinking, and some may be errors of the checker.
73022459 is of the default distribution, and the others are `dense`.

| counter | seeds | symptom |
|---|---|---|
| `lost_addresses` | 73022459, 72018240 | a reflector serves without a source that was briefly in reach. These look like [K8](k08-recovery-skips-source-after-brief-heal.md), and 0e3c786 has them too |
| `lost_addresses` | 72003184, 72009774, 72005100 | a reflector serves without an address that has a copy, or removes it |
| `stale_overrides` | 72003459, 72004844, 72008965 | a switch takes an older location |
| `stale_overrides` | 72012477, 72018084 | a deleted unmanaged VM returns at a switch |
| `final_mismatches` | 72001941, 72013296, 72018462 | a reflector keeps a deleted managed VM |
| `final_mismatches` | 72006855 | a working link stays unused |
| `isolated_drops` | 72008853, 76002811 | a cut-off switch drops a frame |
| `isolated_advertisements` | 72016142 | a cut-off switch's route reaches a reflector |

`earlier-stay-from-reflector-copy.yaml` has the last counter in 13 of 1,000 timing streams, before and after [the fix of a held recovery](switch-restart-hangs-held-recovery.md).
In stream 29 the route leaves 195 ms before the switch declares its session down.

The `dense` seeds 8810270, 8810111, 20001414, 20002266 and 41006041 failed at earlier commits, and have no saved scenario.

`test/blackbox` with seed 90813 counted 66 `lost_addresses`, 36 `isolated_drops` and 8 `wrong_states` on a saturated host, and none of those with idle cores. That is not traced either.
