# Review of the replaced tests of networks and isolation

Reviewer: a model, which wrote neither version. The subject is each test that beedc1c5 and 1fe4e356 changed or deleted. 1fe2fbd4 and cceaa975 only added tests.

Each script ran once at 1fe4e356 and once on 0.4. 0.4 has no `--force` for a removal, so eight scripts exit 2 there; those marked * ran on 0.4 with that flag left out.
At 1fe4e356 all pass, apart from the two expected failures.

## Scripts

| script | on 0.4 | verdict |
|---|---|---|
| `core/one_disk_loses_acknowledged_removal` | fails | **Weaker.** It takes any nonzero exit status as a refusal for want of a quorum, even the unknown flag of 0.4. Both calls now fail, so no acknowledged call meets the lost disk. Its lost VM keeps it an expected failure, which would hide a failure of the subnets' check. The change was needed; that half belongs in a script of its own |
| `isolation/old_reflector_routes_reassigned_vni` | fails | As strict. The retry is needed, and a refusal must name the reflector. It does not require `remove-subnet` to fail, nor did the original |
| `isolation/paused_reflector_reassigns_vni_of_cut_off_switch` | fails* | As strict. `--force` is needed to reach the check of `add-subnet` |
| `networks/deleted_network_hides_later_subnet` | fails* | As strict. Only an overridden quorum gives this history |
| `networks/network_list_misses_conflict` | fails | As strict, and still an expected failure. A partition no longer makes a conflict. The setup depends on a late restore making one, so a fix of `late_restore_stops_routing` may break it |
| `networks/resolved_overlap_stays_unrouted` | fails* | As strict. The override and `--force` are needed |
| `recovery/later_subnet_change_loses_to_earlier_one` | fails*, at the new check of the refusals | Stricter. The override keeps the original history |
| `recovery/migrated_vm_is_routed_in_former_network` | passes*: fixed before 0.4 | As strict. `--force` is needed. Its first check is void while the reassignment is refused, as before |
| `recovery/network_change_in_partition_has_no_effect` | fails* | As strict. The first calls need a third reflector |
| `recovery/partition_gives_vni_to_two_networks` | fails | Stricter: it also checks the tables after the heal. The third reflector is needed |
| `recovery/partitioned_site_routes_later_tenant`, `recovery/reused_mac_is_routed_in_former_network` | fail, with 20 datagrams each way | As strict for the new rule, and they count each direction. After a refusal they heal the partition, so the datagrams then cross a healthy fabric and only the two refusals test anything |
| `recovery/reassigned_subnet_leaks_at_cut_off_switch` | passes*: fixed before 0.4 | As strict. The override and `--force` are needed |
| `recovery/subnet_is_added_to_deleted_network` | fails* | As strict. The deletion needs a third reflector |
| `harness/routed.py` | | Additions only |

## Go tests and the lab

These were read, and not run on 0.4.

| test | verdict |
|---|---|
| `irb/senders_test.go`, `edge.TestCutOffSwitchRoutesOnlyForSendersThatPrecedeItsIsolation` | Deleted with the checks of senders, as designed. **Less is guaranteed:** nothing stops the leak where a removal wrongly succeeds, as in [`removal_skips_reinstated_switch`](bugs/removal-skips-reinstated-switch.md), which 0.4 passes |
| `vrf/senderquery_test.go`, and `KindSenderQuery` in `packet_test.go` and `guards_test.go` | Rightly deleted with their datagram |
| `reflector/reassignment_test.go`, now `removals_test.go` | Stricter. Each case has a successor, and a reconnected switch must answer, where time sufficed. "switch is retired" has only a switch with an attachment, so it misses [`removed_switch_blocks_released_vni`](bugs/removed-switch-blocks-released-vni.md) |
| `TestNetworksWithEqualAddressesAreIsolated` | Stricter: two refused deletions precede the forced one |
| `voting_test.go` | Stricter: it adds stalled disks and receivers |
| `vrfsync/peer_test.go`, `wire/codec_test.go`, `rack/shaper_test.go`, `cmd/evpn/imports_test.go` | Additions only |
| `no-switch-confirms-the-sender.yaml` | Stricter: the same scenario must now pass |
| `lab/sim/networks.go`, `lab/sim/store.go` | Needed, and no check changes. A seed's network IDs differ from those of 0.4 |
| `TestUpgradeFromPreviousRelease` | As strict, from 0.4. It has no network, so it tests neither the first vote nor the confirmation of removals from 0.4 |
