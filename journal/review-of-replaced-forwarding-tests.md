# Review of the replaced tests of IP ownership, routing to hosts and migrations

Reviewer: a model, which wrote neither version. It compared 2e9e2cc1 with 4e42f28a. "Needed" for a test of `internal/edge` means that its former version was run against the new code, and fails. The other verdicts are from reading.

| test | needed | as strict |
|---|---|---|
| `TestDuplicateIPIsReclaimedOnce`, now `TestFormerOwnerOfEqualRankReclaimsOnlyFromSilentOwner` | yes: the reclaim at equal rank was a bug | yes: no reclaim, the same bound on tasks, and one after the owner's withdrawal |
| `TestReclaimedIPIsWithdrawnAfterItsRemoval`, deleted | yes: its reclaim no longer occurs | in parts only. The test above checks a verification request and injects the tombstone, and `TestClaimDoesNotPreventVerification` has the bound of 1 s. `bugs/overlapping-failover-restores-former-owner.md` still names it |
| `TestReclaimOfSiblingCountsForTheRack`, unchanged | | it no longer tests what its name says: `adoptReclaim` is deleted, and no reclaim at equal rank occurs |
| `TestIPv4OnlyVMsBuildNoIndex`, now `TestIPv4OnlyVMsGetNoBinding` | yes: its two MACs had one IP, which is now flooded and bound | yes for distinct IPs. The index now always exists |
| `TestClaimDoesNotPreventVerification` | yes: a finished reclaim no longer stays | yes: the same assertions, with a running reclaim |
| `TestDuplicateIPsAreLoggedOncePerInterval` | yes | yes: it fails with a `duplicateLogInterval` of 0 |
| `TestRepliesOfDuplicateDoNotRenewItsReclaim`, now `TestRepliesOfDuplicateDoNotReclaim` | yes | stricter: no reclaim instead of one |
| `TestFullRackRefusesOnlyNewAddresses` | yes: its addresses had one IP by accident | yes: the assertions are unchanged |
| `tenants/owners_test.go`, deleted | yes: its index is deleted | yes, by `TestIPIndexEqualsAScanAtEverySize` and `TestOwnerIsIndependentOfOrderAndPath`. No first lookup builds an index, so its benchmark has no subject |
| `edge/routing_benchmark_test.go` | yes: `FindOwner` is deleted | yes |
| `table/segment_test.go`: records get IPs | not for a pass | stricter: its users now include the index |
| `edge/fixture_test.go`, `lab/explore/switch.go`, `daemon/watch/watch_test.go` | yes: a helper, a parameter and a method | yes |
| `packet/packet_test.go`: a sample of `KindSettings` | yes | stricter. `TestEveryKindFromUnknownSourceIsDropped` lacks that kind |
| `test/vmstates_test.go`: `detach` and `detach-migration` of a departed VM succeed | yes: a detach must see an open migration | yes: the state and the location are the same |
| `sim/lifecycle_agents_test.go`, `lifecycle_faults_test.go`, `lifecycle_model_test.go` | yes: the new model passes a device on, and injects a disk fault | yes: the same faults and random draws |
| the tests of `client`, `codec/dhcp`, `rack/prefixes` and `rack/declaredprobes` | only additions | yes |

No script of `test/bugs/forwarding` or `test/bugs/clients` was modified or deleted since d9e7908a. The lab's checker and workload are unchanged.
The deleted tests of senders and the changes in `test/bugs/recovery` belong to the release of VNIs, and are not judged here.
