# The first fixes of 0.5: what was measured, and what is left

0.4 had 131 scripts of independent testers, of which 130 failed. (The commit that added them says 142, wrongly.) The leaks, the network calls, the stores, the owners of IPs and the clients were repaired first, by cause.
Speed, the collapse of the routed fabric, TLS, overload and most of the core's wrong answers have not been attempted yet.

## Testers

All testers and reviewers are models.

| tester | finds | of them regressions of the fixes |
|---|---|---|
| 0.4: the core; clients and connectors; the operator's tools | 7; 10; 13 | |
| the fixes of isolation and network calls | 4 | 2 |
| of forwarding and clients | 9 | 3 |
| of the stores, the operator's tools and collection | 6 | 5 |
| of guards, migrations and the gateway | 4 | 3 |
| the fixes of those finds | 5 | 5 |

**Each round of fixes caused new bugs, and the last round has had no tester.** It covers re-added racks, late mounts, subnets that racks return, and the stored evidence of a migration's destination.
Nobody has attacked the stepwise prefix trees, the gateway's anchor routes, the watchers, the records that cross a split mesh, or the second pass of `deploy ready`.

Four of the regressions were caught only by old scripts and saved scenarios, after thousands of fresh seeds had passed. So a change of protocol logic needs those before a campaign.

## The reference fabric

Six alternating pairs of `scenarios/bilvane.yaml` on a 32-core VM. [Another entry](earlier-figures.md#the-reference-fabric-at-88ae86c8) has the last three, of 88ae86c8. The first three were of 3c430c80:

| | 0.4 | 3c430c80 |
|---|---|---|
| steal time, s | 538, 335, 76 | 201, 121, 75 |
| missed deadlines | 11, 0, 0 | 0, 0, 0 |
| move p99, ms | 632, 362, 132 | 337, 198, 128 |
| cores | 20.6, 20.9, 18.9 | 20.8, 19.9, 20.1 |
| memory of the host, GB | 53.5, 53.4, 53.5 | 61.9, 62.0, 61.9 |

No run had a wrong answer. Each build missed deadlines in 2 of its 6 runs, all with over 170 s of steal time. 0.5 did so at 177 and 267 s, where 0.4 passed at 296 and 335 s and failed at 230, so **0.5 may have less margin.** Its further 1 to 2 cores are not traced.
The index of IPs is now built in every table, so every switch pays for it. A lazy one had caused the wrong owners.

## Campaigns

At 88ae86c8, from seed 920000000. [The manual](../docs/guarantees.md#known-violations) has the counts. Of 2,000 dense seeds, 920001102 and 920001668 have `stale_overrides`; neither is traced.
0.4 fails those two, and also 920000685 and 920001180. It misses only deadlines in 67, against 64.

## Leads without a test

- A stopped reflector whose disk is rolled back forgets its votes.
- A unicast that waits in a socket or in the underlay can outlive its tenant. Forged source IPs may defeat the shares of routed floods.
- A signal cannot end a reflector during a stalled system call. The steps of a disk's repair have not run under `ProtectSystem=strict`.
- `drain` cannot see a cut tunnel that carries nothing. `evpn web` on loopback has no token.
- `history_load` had one duplicate broadcast on a busy host. A crash of the rack process gives the same symptom and is fixed, but that run did not repeat.
- Blackbox seed 9511 on a busy host gave one `wrong_states` and one `packet_losses` in five runs.
- An `incoming` port ends `superseded` after an aborted migration to a third rack.
- `show routes` of a huge network and the gateway's `rescanSegment` each take one step.

## Checks that are still too weak

- The checker's `announcement_delayed_by_fault` accepts a fault anywhere, and `TestCachedFlowToDeadRackStartsSearch` allows 1 s.
- The mutant `store-lacks-changes-of-the-rack` survives `TestLifecycleModel`, and now names a unit test.
- `recovery/surviving_reflector_lacks_subnet_of_switches` reloads a reflector with an empty mesh, so that one disk acknowledges a call. It makes no conflict. The scripts that make one use a restore.

[A later entry](checks-that-can-fail.md) has the repairs of CI's own checks.
