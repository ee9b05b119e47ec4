# Review of the checker and the replaced tests of 0.4

A model that wrote none of the changes compared the checker and the tests with those of 0.3. It read the diffs, built two mutants, ran the explorer with its former oracle,
and ran 28 scenarios, among them each that had left `journal/open` by then, under 30 timing streams. It read only parts of the lifecycle model's rewrite, and not the VM store's new unit tests or the upgrade test.

## The checker

| change | verdict |
|---|---|
| expiry of a rack as a view | **too wide, repaired.** An expiry changes no table, so the checker did not see it. A switch that expires a rack after a quarter of `address_timeout` had `lost_addresses` in 1 of 200 `aging` seeds. Switches now log each expiry: 3 of 25 seeds (mutant `rack-expires-early`), and none of 300 without the mutant. A reflector's view is not logged, and any earlier detachment of that length permits an expiry |
| a cut-off switch that expires its rack | now `isolated_drops`, with a unit test. The mutant without that guard survived 200 seeds before the repair, and was not run again |
| logged acceptances and loads | as strict, if every merge is logged. `TestEachNewLocationOfAReflectorHasALoggedOrigin` checks that for locations, but not for withdrawals. A kept disk must still have what it acknowledged, whatever it logs |
| excuse 2: a route on an open path may arrive after the heal | wider than the code of 0.3, within the words of the excuse. `route-in-flight-at-detection` needs it |
| excuse 2: a route that waits in a paused reflector | **too wide, repaired.** The pause could start up to 500 ms later than in 0.3 |
| the brief chain | matches its sentence: the bound is that of the fastest chain, from injected delays alone |
| an older location that is replaced at the same instant | right: it is held for no time, and its successor has its own check |
| the emulator resets a closed connection | right, and as on Linux |
| the explorer's `forgetDeletion` | **wider than excuse 7, open.** After any restart of a reflector, a deleted address may return although a reachable node knows of the collection. Without it `TestSmall/collection` fails in 39 steps, with an intact disk. The README lists the bug, but no expected failure shows it |

## The tests

| change | verdict |
|---|---|
| 38 deleted scripts, and the unit tests for outdated peers | each script refers to the binary of 0.2, and the tests' files and names to its peers |
| scripts and tests of the VM store | the same checks on the new store. The variant with one unwritable directory has no counterpart |
| tests of the holds on aging, of the sweep and of the subnet probe | they asserted deleted mechanisms, and the replacements assert the new rules |
| the gateway's route without a mobility community; a backup's address of a linked rack | one assertion of each is inverted, as the fix of its bug requires |
| `TestPauseOfReflectorsDoesNotMultiplyProbes` | **weaker, repaired.** A notice counted twice in the limit and once in the measurement. With one weight the mean is 3,097 against a limit of 4,424, and the peak 15,445 against 17,694 |
| `TestOneMACAliveOnTwoRacks` | slightly weaker: 20 s to 60 s may use what the first 20 s have left of their limit. The total is the same, and a third window is new |
| `TestIsolatedReflectorIsNoSource`, `TestRemovedRackLeavesNoRecord`, the fixture of `locate_test.go` | a case for 0.2 is gone; renamed; its reflectors now report lost sessions. The assertions are the same |
| `discarded-disk-serves-before-the-rack-announces` | **had left `journal/open` with `late_moves` in 3 of 30 streams.** It is listed again |
| `timeout-arrives-after-rack-returns` | its `lost_addresses` are gone, but **it had `late_moves=1` in streams 3, 10, 15, 20 and 28.** The regression test runs only stream 0, so it is listed again |
| 24 other moved scenarios, and `join-waits-for-second-recovery` | no violation in 30 streams |
| `new-history-hides-copy-of-detached-rack` | `late_moves` in 8 of 30 streams at first, and in none when it left `journal/open` |

## Second review: the changes since d48af563

Another model that wrote none of them read each diff of an existing test, scenario, expected failure, mutant, `internal/lab` and `test/blackbox`, and four older changes.
It did not read the new files of `test/blackbox` in full, and ran neither that harness nor the mutants. No failing scenario is deleted, no limit of `EXPECTED_FAILURES.tsv` is raised, and the open scenarios changed only in comments.

| change | verdict |
|---|---|
| the split of `checker` and `routerCheck` | only receivers change |
| `cross_network_pps` | stricter: a router that ignores the network now gives `tenant_leaks`. Only those packets are left out of `unicast_sent`. **A `--routing` seed has further packets, so an earlier seed that passes now proves no fix** |
| the workload's events off the loop, the parts of a checkpoint, the emulator's cache | the same events and digests |
| the explorer ignores the log's marks of recipients, `outputCost` and `switchIndex` | acceptable: they are an index, a budget and a search position. Two states that differ only in a wrong mark are merged, so the search may miss such a fault |
| six rows leave `EXPECTED_FAILURES.tsv` | stricter: their tests stay, and must pass |
| `cut-off-on-demand-switch-lacks-the-sender` leaves it, and `no-switch-confirms-the-sender` enters | stricter: the first must pass, and the second shows the remainder with a limit of 1 instead of 7 |
| `TestCutOffSwitchRoutesNothingForUnknownSender` | its replacement had lost the frame without `LastSeen`. **Restored** |
| `TestMigratedGuestGetsNoBroadcastFromBeforeItsArrival` | its early frame went from 2 to 4 ms before the arrival, without need. **Restored** |
| `TestSendTimeNeverOverstatesAge` | **weaker, by design:** an age may be understated by 3.2 ms instead of 1, which is the price of dating 34 s. It still may never be overstated |
| `TestRacksWithoutReturnsLeaveSlotsToAnother` | follows `maxHostSlots` from 1,024 to 4,096. `TestCrowdedProcessHasFewerSlots` keeps the lower bound on a crowded host |
| `TestBulkWaitsForAcks`, `TestBurstOfOneTenantOrRackDelaysNoOther` | the same bounds, and a further case with a lower one |
| `TestSupersededPortNeedsLaterFrameToReclaim` | as strict: exactly three vacancy queries, and still no announcement |
| `TestRackDatesBroadcastOfPort` | one expectation is inverted, as its fix requires |
| the tests of the flow cache and of checkpoint parts, the script of queued broadcasts, the fixtures | the same inputs and bounds |
| the mutant `relay-keeps-a-date-from-before-a-step-back` | a unit test replaces a timing stream that no longer caught it. The scenario stays |
| `test/blackbox`: waived deadlines, the evacuation's detach, no hops | only with `--no-deadlines`, `--overload` or `--sealing`. A default run has its former checks |
| `test/blackbox` repeats a call after `storage_failed` | wider, also in a default run: a store that fails calls without a disk fault no longer ends the run |
| `exempt_frame_without_lookup`, `exempt_gap_without_lookup` | **wider than the promise, open.** One unreachable reflector exempts the flows of an on-demand switch, although a switch with any reflector must deliver them. Only with `--lookups`; the lab's checker has the narrow rule |
| `test/blackbox/smoke` no longer asserts `duplicates` | **weaker, open.** It had failed 1 of 10 runs by a bug that is fixed since. Restoring it needs some dozens of runs on saturated cores, which were not made |
| `lifecycle/table_loss_activates_superseded_guest` became a regression test | stricter while the rack process is stopped. It no longer reads the address's rack at the end, but only both racks' states |
| a unit test of dd2966d2 is removed with its fix, which broke `released-copy-into-source-rack` | the scenario rightly won. The test is in `ablations/copy-without-fallback.patch`, so **that open bug has no test that runs** |
| 622e9591 | stricter: a table may drop its addresses only on demand, with a new case. An unresolved VM of the switch's own rack ends a measured move no earlier than its location epoch, which is no violation either way |
| 3e21b6ab | renames, by a comparison of tokens, and one further import rule |
| a start on several hosts continues after 10 s | acceptable. Every node must have its number of addresses, one host is unaffected, and no check is skipped. But the cold start's time then ends before every node is settled, and only a progress line says so |
| `restoreLostNetworks` | acceptable: it acts only if no process and no disk has a network, which is a known issue. It would also hide a bug that erased every copy before the start of a reflector; nothing counts its uses |

`TestOneMACAliveOnTwoRacks` is deterministic: 40 runs gave the same counts, and one kind of VM is at the limit of 20. With `-script-seed` 2 to 21, seeds 3, 13, 16 and 19 count 21.
`TestKnownEscapeOfManagedReclaimsFromBackoff` now shows that bug. With `current.round != 0` in `rejectAnnouncement`, its reclaims count and seeds 1 to 21 pass. Nothing else was run with that change, so it is not made.

A search for repeated runs of six lines in the Go code outside tests found 101 pairs, of which two are literal: the opening of a container in two commands of `evpn-cni`, and the first fields of two `Status` types.
The others that were read have only a shape in common: fields, constants and command definitions.
