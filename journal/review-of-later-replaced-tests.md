# Review of the later replaced tests

Reviewer: a model, which wrote neither version. The subject is each test, script, mutant or checker that was changed between a6ed8e41 and b26594a8, unless [an earlier review](review-of-replaced-guard-tests.md) has that change.
"Run" marks a verdict that an execution supports. The others are from reading.

| test | needed | as strict |
|---|---|---|
| `TestStartWithoutRackKeepsItsVMs` | for the chosen fix | **no.** A reload that corrects a mistyped ID had to keep VMs without devices. It must now delete them, and bring back a detached configured VM. The case with a device requires what causes [a leak](bugs/readded-rack-reconnects-former-tenant.md), and does not check that device's VM |
| `store.faultModel.restartProcess` (run) | yes: without the change, seed 99 fails, because the store refuses its commits | **no.** No earlier disk returns after a restart that has lost commits. `TestStoreOfLateMountIsNotReplaced` covers only a disk that is later than the one read, and misses [this bug](bugs/second-start-before-mount-discards-reflector-store.md). Since that fix the model drops only the disks with a batch that the start has not restored (3,500 seeds pass), and the unit test has the restarts |
| mutant `store-lacks-changes-of-the-rack` (run) | yes: it survives `TestLifecycleModel`, as it did at a6ed8e41 | the mutation is equal, and its new test kills it. **But the change hides a gap of that model,** which passes without the saves of `saving.go`. Its commit does not mention it |
| two new mutants of `vmstore/batch.go` (run), and three of `removals.go` | additions | stricter. The former two are killed |
| `TestGuestGetsNoBroadcastFromBeforeItsArrival` | yes: it required the duplicate after a crash | yes: a handover keeps the former expectation, and promise 1 allows the drop after a crash |
| `TestListPortsFallsBackToListVMs`, now `TestFindVMNeedsWholeName` | yes: the fallback for 0.3 is gone | yes for what remains |
| `TestCancelAfterFinishKeepsDestination` | yes: `Cancel` now asks the destination | yes: the checks are unchanged |
| the mock nodes of `locate_test.go` | yes: the fallback for 0.3 is gone | yes |
| `TestEmptyStoreImportsOnlyOnce`, deleted | no, but it tested its own logic | stricter: `TestStoreWithoutRecordsDiffersFromNone` and `TestReleasedFilesAreImportedOnlyIntoNewStore` test the product |
| `TestEmptiedOrUnmountedStoreIsNotTakenForNew`, `TestRestoredBackupHasNoVotes` | further cases | stricter |
| `TestCachedFlowToDeadRackStartsSearch` | yes, after the earlier review | in part: the search is again due at the first packet, but its broadcast still has 1 s instead of the probes' timeout |
| `TestIncomingPortTakesSettingsAndSilentGuestAndEndsWithDevice` | yes, after the earlier review | yes: the guest that only answers probes is back, after the activation |
| `TestPreparedPortWaitsForRARP` | yes, after the earlier review | stricter: it counts the routing messages |
| `owners.go`: `announcement_delayed_by_fault`, and its cases | yes, after the earlier review | stricter than at a6ed8e41, and counted. Still wide: any fault of any node excuses, also one off the announcement's path |
| `owners.go`: `mayHaveLostNetworks` | yes: a lab's VMs have no ports | stricter: each kill must have ended at most 10 s before the last. Kills that never overlap still pass within that time |
| `clients/upgrade_disconnects_third_party_hosts` | yes, after the earlier reviews | stricter: both modes check the traffic. It starts from 0.4 instead of 0.3 |
| `core/restarted_site_takes_older_location` and its row (run) | yes: it depended on the time of a commit | stricter: equal checks, and the row is `always` again. It fails |
| `gateway/cut_off_gateway_exports_dead_switch` | yes, after the earlier review | stricter: it checks the flows again |
| `recovery/reassigned_subnet_leaks_at_cut_off_switch` (run) | yes: the first conflict now ends by a revocation | yes: it checks that, and a second partition keeps the conflict's checks. It passes. On 0.4 it has a setup error, for `--force` |
| `harness/guards.py`, `harness/queued_broadcasts.py` | for new scripts | yes: a socket option, and a parameter that is off by default |
| `test/bugs/run`, `scripts_test.go`, `INDEX.tsv` | yes: the group `upgrade-0.4` | yes |
| `EXPECTED_FAILURES.tsv` | yes: fixes | stricter: rows are only deleted, or become `always` |
| the other changed test files | additions only | yes |
