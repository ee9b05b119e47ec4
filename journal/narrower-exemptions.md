# Narrower exemptions in 0.5

A review of 0.4 by a model found exemptions that are wider than the promises. This entry has each repair, and what it exposed. **No bug of the product is fixed here:** a case that now fails is reclassified.
Each new case of `internal/lab/check` was seen to fail with the former rule.

## The lab's checker

| exemption | was | is |
|---|---|---|
| `packet_dropped_during_lookup` | any drop, if the answer came within 500 ms after it. A switch that held no frame passed | the packet must have waited 500 ms, unless the switch has not had a reflector for 500 ms |
| a partial table under `on_demand` | permitted for every routed subnet | only if its VMs, a binding for each, and the reused IPs exceed the threshold. The checker does not see bindings, so this is an upper bound |
| the three grace periods of item 1 | the fabric's longest round trip for every pair | `site_rtt` if a chain within one region joins the pair. Each site's own delay would be narrower still, but a copy can pass a reflector of another site |
| `final_broadcast_steered` | a switch's word that it had steered | [the age of its unanswered request](bugs/lab-reports-steered-final-broadcast.md) |
| the simulator's restore of networks | whenever no copy was left | only if a fault has destroyed the last copy. A bug that erases them is no longer repaired by the simulator |

| campaign from seed 61000000 | seeds | failing | of them only under the new rules |
|---|---|---|---|
| `--focus on_demand --routing` | 800 | 16 | 2 |
| `--focus on_demand` | 500 | 2 | 0 |
| `--focus on_demand --routing --ip-reuse` | 300 | 5 | 0 |
| `--focus fills --routing`; `--focus recovery --routing` | 300 each | 0 | 0 |
| `--focus regions` | 400 | 0 | 0 |

Both new failures are [one bug](bugs/false-detection-drops-packets-of-lookup.md). No saved scenario changes its verdict.
Seed 61000591 of the first row has 35 `isolated_drops` under both rules.

## The black-box checker

Each rule has a corruption in `--self-test`, which must add a violation.

| exemption | was | is |
|---|---|---|
| a flow of an on-demand switch | exempt while any switch of its rack missed any one reflector | only at an ingress without a reflector, whose process has never delivered that flow |
| `--no-deadlines` and `--overload` | also turned off `isolated_drops` of frames, a branch of `lost_addresses`, and a part of `wrong_states` | `isolated_drops` counts. So does a row that a restarted process lacks. A row that a process has never had is `late_moves`, and a state that is still the earlier one after 3 s is `late_states`; both show as `waived_*` |
| convergence | 15 s after an overload; 2 minutes with `--no-deadlines` | the promised time. Only `--saturated-host`, which CI uses, keeps the 2 minutes |
| a call that fails with `storage_failed` | repeated in silence | repeated, and counted as `late_calls` |
| a frame for a migrating guest | exempt after a fault anywhere: 95% of the frames of CI's seed | only after a fault on its path: 67%. None of the others was lost in seven runs with idle cores |

`migration_losses` and `packet_losses` stay among the deadlines, because a held frame is dropped after a time.

## Two false alarms

| alarm | cause | rule |
|---|---|---|
| 1,306 `lost_addresses` and 96 `final_mismatches` of real processes, with `on_demand` and reused IPs | bindings took a bridged tenant segment past the threshold, which the checker compared with its VMs alone | a tenant segment with a reused IP counts like a routed one. A binding per reused IP alone was too few: 255 VMs and one such IP had passed 256 records |
| `isolated_advertisements` in dense seed 971001348 | a restarted, cut-off switch repeated a route from before the load, with the same version. An empty reflector then accepted another switch's copy of the original, and no log has acceptances from before the load | such a copy is no new route if its sender held the VM's initial location before the repeat, and has not advertised that version |

## What the lab still invents or hides

- [A checkpoint in parts](bugs/checkpoint-in-parts-is-not-atomic.md) is atomic now, except the initial one, which is taken of a settled fabric without load.
- A start on several hosts still goes on 10 s after every node is usable. That skips no check, so it can only add violations, but the time of the cold start can be too short. Only a progress line says so.
