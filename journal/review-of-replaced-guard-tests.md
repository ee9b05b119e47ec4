# Review of the replaced tests of guards, gateways and the lab

Reviewer: a model, which wrote neither version. The subject is each test that was changed or deleted between a6ed8e41 and ece2f111, the earlier ones of migrations, ports, sealing, floods and gateways, and the lab's checker and load since 2e9e2cc1.
"Run" marks a script that ran on 0.4. The other verdicts are from reading.

| test | needed | as strict |
|---|---|---|
| `gateway/cut_off_gateway_exports_dead_switch` (562bb3a5; run) | no longer: 24 of 24 flows work at ece2f111 | **no.** It checks no traffic, and passes if FRR has no next hop at all. It still fails on 0.4. Restore the check of the flows beside the new one |
| `TestIncomingPortTakesSettingsAndSilentGuestAndEndsWithDevice` | yes, for the activation at the source's end | **in part.** A wholly silent guest is harder, but this test no longer has a guest that only answers probes |
| `TestCachedFlowToDeadRackStartsSearch` | yes: a probe of the owner precedes the search | **no.** The search was due at the first packet, and is now due within 1 s. The bound should be the probes' timeout |
| `TestGatewayKeepsTheMACThatAnswersForAnUnboundIP` | yes | yes: its wait follows the probes' constants, and it adds the expiry of an answer |
| `TestReclaimOfSiblingCountsForTheRack`, deleted | yes: the code that it tested is gone | nothing was left to test |
| `wire/vote_test.go`, deleted | a move | yes: `networks_test.go` has the same test |
| `TestReassignmentRequiresRemovalAtEverySwitch` | yes: a retirement now changes the configuration too | stricter: the former step alone must give a conflict |
| `TestNewRouteClaimsItsIPFromBinding`, `TestFragmentsKeepTheHashOfTheirFlow`, `vrf.drawRecord` | further cases | stricter |
| `gateway.listExpectedRoutes` | yes: the anchors are exported | yes: the list is still exact |
| `gateway/fixture_test.go`, `stopSecondGateway`, `rib/helpers_test.go` | yes, for new tests | yes: the defaults are equal, and the mock of `rib` acknowledges only what it has read |
| `TestSecondGatewayReplacesRoutesOfUnreachableOne` (256fe51d) | yes: an equal route of an unreachable gateway stays | yes: it keeps the withdrawal, and adds a changed route |
| `TestRoutesOfFormerGatewayAreWithdrawn`, `voting/cluster_test.go`, `routedflow_test.go` | yes: signatures and a format | yes |
| `clients/repeated_incoming_attach_fails` | yes: the source's end now activates the port | yes for H4. It no longer awaits a withdrawn address, which was its trigger |
| `core/quarantine_blocks_other_tenant` | yes: the routes must share a batch | yes: the checks are unchanged |
| `clients/upgrade_disconnects_third_party_hosts` | yes: the fix is a refusal | yes for that fix. Only `--control` still measures traffic |
| `recovery/shifted_partition_reassigns_vni_of_cut_off_switch` (run) | yes: the removal waits for a quorum | yes: on 0.4 it fails with the leak |
| `recovery/restarted_region_reassigns_vni_of_other_region` (run) | yes: one side needs a quorum | yes: on 0.4 it fails with the leak |
| `recovery/surviving_reflector_lacks_subnet_of_switches` (run) | yes: it overrides the quorum | yes: it fails on 0.4 |
| `shedding_test.go`: `simulateQueue` | yes: the layer reads the buffer's use | yes, but its buffer lasts 1 s, so no test has a pause with a nearly full one ([the bug](bugs/short-pause-drops-buffered-frames.md)) |
| `TestGuestReachesHostOnlyOnRequest` | a further flush | stricter |
| `TestSlowClientsAreEvictedButRunningHandlerIsNot` | yes: slow connections have a limit of their own | it follows the higher limit |
| `TestGuestGetsNoBroadcastFromBeforeItsArrival` | yes: a new VM may be the next tenant's | yes: a restored VM takes over the former case |
| `sealing: off` or `insecure` in `load_test.go`, four tests of `test` and `test/blackbox/topology.go` | yes: a node beyond loopback must choose | yes: `off` was the default. These files of 0.4 no longer start unchanged |
| `TestManagedReclaimsCountAsDuplicateDuringInquiryAndAfterProbes`, `edge/isolation_test.go` | yes: a fix, and a signature | stricter: an expected failure became a requirement |
| the mutants of f7513d7c and d7005b13 | yes: their text changed | the second is equal. The first now removes the mark of a redirection instead of a condition. Neither was run |
| `lab/runner/networks.go` | yes: no reflector votes before the last has started | yes: it repeats only `not_ready`, within the call's timeout |
| `lab/chaos`, `lab/workload`: reused IPs | additions | yes: they are off by default, and draw nothing from the faults' generator |
| `lab/check/owners.go` and its hooks (7c5e1611) | a new check | stricter than 2e9e2cc1, with two reservations below |
| `owners.go`: an announcement may be `broadcastDeadline` old (b3ed3fec) | for a broadcast that has waited for a path | **weaker than at 7c5e1611.** It applies without any fault, and no exemption counts it. Its test moved by 900 ms |
| `owners.go`: `mayHaveLostNetworks` | not at ece2f111 | **too wide.** Its premise, that no rack has a copy, ended with f856de2f. It also accepts kills that never overlap, in which no copy is lost |
| `reused-ips-in-repair.yaml`, `reused-ips-on-demand.yaml` | to show their bugs under that check | more load and faults, with another seed. They were not run against the former code |
