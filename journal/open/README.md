# Open scenarios

Each file here fails `evpn lab sim FILE` under its own seed. Once it passes, move it to `internal/sim/testdata`, where the tests run it.

| scenario | counters |
|---|---|
| `dial-behind-ended-delay` | `late_withdrawals` |
| `join-answer-precedes-mesh-route` | `lost_addresses` |
| `join-answer-read-late` | `lost_addresses` |
| `route-lost-during-join` | `late_moves` |
| `siblings-restart-in-control-partition` | `late_moves` |
| `sparse-broadcasts-in-partial-partition` | `late_broadcasts` |

The two `join-answer` scenarios resemble [a new copy behind a lagging stream](../unavoidable-violations.md#a-new-copy-behind-a-lagging-stream): the route is newer than the join's request, and follows the answer.
Only a limit on the duration of a join, `site_rtt` + 50 ms, would exclude them. A saturated switch might then complete no join.
