# Review of the replaced tests of storage, recovery and operations

Reviewer: a model that wrote neither version. It compared 2e9e2cc1, or a script's first commit, with a6ed8e41. "Run" marks a verdict that an execution supports; the others are from reading.

| test | as strict? | needed? |
|---|---|---|
| mutant `store-commits-abandoned-request` | **Weaker** (run). The former mutation of `encodePayload` still applies, and survives the tests of `vmstore` and `agent` and the lifecycle models. By reading, it confirms the other calls of a batch without writing the second file | The new one is killed (run), but should be an addition. A batch with one abandoned and one waiting call needs a test |
| mutant `store-keeps-late-commit` | **Weaker** (run). The former mutation of `batch.finish` still applies, and survives the same tests | As an addition. A timeout that races a successful commit needs a test |
| mutants `store-reads-staged-frame`, `store-overwrites-its-complete-file-first`, `acknowledgement-precedes-the-commit` | Yes: the same faults | Yes: their lines were rewritten |
| `TestStoreKeepsWhatItHasConfirmed` | Stricter: it forbids refused values, and adds damage and outdated disks | Yes |
| `TestFailedCommitChangesNothing` | Stricter: the stalled second write is no longer exempt | Yes |
| `TestEmptyStoreImportsOnlyOnce` | Slightly weaker: the test itself now decides on the import. `TestNewStoreDoesNotRepeatAnImport` covers the agent | Yes: `Open` takes no callback |
| `FuzzRead` | Yes, apart from the creation mark, which is a valid state | Yes |
| `TestOneDamagedFileLosesNothing`, `BenchmarkCommit`, `test/vmdisk_test.go` | Yes | Yes: the signatures changed |
| `TestDrainFilesOfReleasesOpenWhole`, `TestFilesOfReleasesOpenWhole` | Stricter: they add the files of 0.4 | Yes |
| `agent/location_test.go`; the tests of `ops/operator`, `ops/deploy`, `vrfsync`, `daemon/reload`, and the reflector's durability and feed | Yes: only additions | Yes |
| `TestUnsettledReflectorNamesItsPeerOrDisk` | Yes: exact lists, with one more reason | Yes |
| `lab/sim/lifecycle_{agents,faults,model}_test.go`, `lab/sim/store.go` | Yes: the same faults and draws | Yes: for the migration model, and the votes |
| `test/upgrade_test.go` | Yes, with two more checks. It starts from 0.4 instead of 0.3 | Yes |
| `test/bugs/scripts_test.go` | Stricter: an uncaught exception is no longer an expected failure | Yes |
| `test/bugs/storage/*` | Yes: none was modified | - |
| `core/one_disk_loses_acknowledged_removal` | Yes, with `networks/one_disk_loses_no_network_call`, which has its network checks. Both fail on 0.4 (run), the second partly because 0.4 lacks `--force` | Yes: the calls need a quorum |
| `core/restarted_site_takes_older_location` | The script is stricter. **Its row is weaker:** `intermittent` instead of `always` accepts any result | The script's change, yes. The row's, not shown: it failed 3 of 3 runs |
| `clients/upgrade_disconnects_third_party_hosts` | **Weaker in its claim:** with one gateway it checks a refusal, and no traffic. The control keeps the traffic checks. It upgrades from 0.3, and `test/upgrade_test.go` has no third party | Only because the fix is a refusal. An operator who skips `check-halves` still loses that traffic |
| `recovery/restarted_region_reassigns_vni_of_other_region` | Yes: it fails on 0.4 (run). It accepts any refusal of the reassignment; in the run that named the unreachable reflectors | Yes (run): the first version stops at the removal's exit status. The seventh reflector was not needed: with six, the removal took effect too |
| `recovery/shifted_partition_reassigns_vni_of_cut_off_switch` | Yes: it fails on 0.4 (run), and the refusal names the switch | Yes (run): the removal needs a quorum |
| `recovery/surviving_reflector_lacks_subnet_of_switches` | Yes: it fails on 0.4 (run). Overriding the quorum reconfigures the mesh, which the first version did not | Yes (run): the call needs a quorum |
| `rack/activity_test.go` | Slightly weaker: `TestPreparedPortWaitsForRARP` drops every `KindRouting`, not only the question for a subnet, so it would miss other entries for an inactive port | Yes (run): both former tests fail |
| `gateway/prefixes_test.go` | Yes: one expectation is reversed on purpose, and a changed route and a later write are added | Yes (run): the former one demanded the withdrawal that was the bug |
