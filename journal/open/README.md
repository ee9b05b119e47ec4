# Open scenarios

Each file here fails `evpn lab sim FILE` under its own seed, unless the table says otherwise. Once it passes, move it
to `internal/sim/testdata`, where the tests run it.

| scenario | counters |
|---|---|
| `announcement-outlives-tombstone` | `late_broadcasts`, `late_moves` |
| `bridging-at-2000` | `lost_addresses`, `stale_overrides` |
| `brief-return-during-link-faults` | `lost_addresses` |
| `churn-8000` | `late_moves` |
| `cut-off-switch-drops` | `isolated_drops` |
| `deleted-address-returns` | `lost_addresses`, `stale_overrides` |
| `deleted-vm-stays` | `final_mismatches` |
| `evacuate-20000` | `final_mismatches`, `late_moves` |
| `first-table-before-slow-catch-up` | `lost_addresses` |
| `old-deletion-removes-recreated-vm` | `lost_addresses` |
| `reflector-serves-before-copy` | passes its own seed. Of 60 from there, 19 have `lost_addresses` and 2 `late_moves` |
| `restart-during-partition` | `stale_overrides` |
| `restart-loses-and-reverts` | `lost_addresses`, `stale_overrides` |
| `restart-without-witness` | `lost_addresses` |
| `restarted-switch-steps-back` | `lost_addresses`, `stale_overrides` |
| `resumed-switch-removes-live-vms` | `lost_addresses` |
| `route-between-two-total-losses` | `isolated_advertisements` |
| `saturation-drops-announcements` | `final_mismatches`, `late_moves` |
| `serves-after-heal` | `lost_addresses` |
| `siblings-restart-in-control-partition` | `late_moves` |
| `site-restarts-with-clocks-ahead` | `lost_addresses` |
| `site-restarts-with-clocks-behind` | `lost_addresses` |
| `sparse-broadcasts-in-partial-partition` | `late_broadcasts` |
| `surplus-before-first-table` | `lost_addresses` |
| `sweep-races-restored-copy` | `stale_overrides` |
| `unattached-timeout-with-absent-claim` | `final_mismatches` |
| `vm-never-learned` | `final_mismatches`, `late_moves` |

The generator `restart-during-partition` of `TestFocusedScenariosKeepOrderDurabilityAndIsolation` fails too, and runs only
with `-focused-open`. Its fourth seed is the scenario of that name.
