# Open scenarios

Each file here fails `evpn lab sim FILE` under its own seed. Once it passes, move it to `internal/sim/testdata`, where the tests run it.

| scenario | counters | kind |
|---|---|---|
| `attachment-after-time-jumps-back` | `final_mismatches` | defect |
| `join-omits-restarted-reflector` | `lost_addresses` | defect |
| `newer-record-behind-floor` | `stale_overrides` | defect |
| `old-disk-after-time-jumps-back` | `lost_addresses`, `stale_overrides` | defect |
| `switch-completes-after-heal-to-slow-reflector` | `lost_addresses` | not traced |
| `join-answer-precedes-mesh-route`, `join-answer-read-late` | `lost_addresses` | see below |
| `brief-heal-during-recovery`, `only-copy-behind-floor-links-down`, `only-copy-behind-floor-rack-cut-off` | `lost_addresses` | [unavoidable](../unavoidable-violations.md) |
| `earlier-stay-from-reflector-copy` | `isolated_advertisements` | error of the checker |
| `dial-behind-ended-delay` | `late_withdrawals` | |
| `route-lost-during-join`, `siblings-restart-in-control-partition` | `late_moves` | |
| `sparse-broadcasts-in-partial-partition` | `late_broadcasts` | |

The two `join-answer` scenarios resemble [a new copy behind a lagging stream](../unavoidable-violations.md#a-new-copy-behind-a-lagging-stream): the route is newer than the join's request, and follows the answer.
Only a limit on the duration of a join, `site_rtt` + 50 ms, would exclude them. A saturated switch might then complete no join.
