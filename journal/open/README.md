# Open scenarios

Each file here fails `evpn lab sim FILE` under its own seed. Once it passes, move it to `internal/sim/testdata`, where the tests run it.

| scenario | counters |
|---|---|
| `dial-behind-ended-delay` | `late_withdrawals` |
| `route-lost-during-join` | `late_moves` |
| `siblings-restart-in-control-partition` | `late_moves` |
| `sparse-broadcasts-in-partial-partition` | `late_broadcasts` |
