# Open scenarios

Each file here fails `evpn lab sim FILE` under its own seed. Once it passes, move it to `internal/sim/testdata`, where the tests run it.

| scenario | counters |
|---|---|
| `announcement-outlives-tombstone` | `late_broadcasts`, `late_moves` |
| `brief-return-during-link-faults` | `lost_addresses` |
| `dial-behind-ended-delay` | `late_withdrawals` |
| `no-path-to-withdrawn-attachment` | `final_mismatches` |
| `siblings-restart-in-control-partition` | `late_moves` |
| `sparse-broadcasts-in-partial-partition` | `late_broadcasts` |
| `unattached-timeout-with-absent-claim` | `final_mismatches` |
