# Review of the tests that changed beside the work on speed

A reviewer (a model) that wrote none of the changes read every removed or altered line of a test, of the lab and of the checker since a7c49262,
apart from those of [two](review-of-lab-changes-for-speed.md) [earlier](review-of-test-changes-in-late-fixes.md) reviews. A verdict without a mutant is by reading.

## The lab and the checker

| change | verdict |
|---|---|
| 59d11755, a steered final broadcast needs a switch's log | stricter than 578da397, and **still weaker than 0.4** on real processes ([below](#steered-final-broadcasts)) |
| 71a5a9d4, the reflector delays the end of a switch's stream | restores the delay of a crash. A close behind data now takes up to two delays, which favors no deadline |
| 868e0d32 and a01f1675, `nice` of the switches | no deadline or count changes. Up to 15 switches per reflector keep `nice` 4. Larger labs favor their reflectors more than before, so their figures differ from earlier ones without a change of the product |
| 76159859, no drift from a queued exchange | as strict: the refused estimate had raised the clock error by more than the 20 ppm that replace it. With `path_asymmetry` the error grows by those 20 ppm, or 2 ms in 100 s |
| 326c6658, a late rack process fails the lab | stricter. A new test compares the selected handovers with the whole schedule |
| adce41b8, bd76f519, 1a34434a | add only text or a figure. `move_ms` keeps its samples |
| bef6484d, reused stream buffers | only copied data is recycled, after its transmission |
| 9ba409b0, the record log in the simulator | the checker is unchanged. Two thirds of the random kills erase the log, and the others keep all of it. **No run loses only its tail**, as a power loss does |
| 0f557c6d, no history under `wrapMachine` | only benchmarks set it |
| 32073e03, the explorer answers on suspended sessions | follows `peer.acceptsAnswers`, and removes no behavior that the reflector still has |
| 94b024b2, limits of expected failures | stricter in every row |
| 6bbcf034, `new-route-follows-the-first-answer` becomes an expected failure | **weaker:** one timing stream of 30 may now be wrong. Streams 0 to 99 pass both at ca18f48e and at a7c49262, so no rise is measurable |
| 51e77b71, `join-answer-read-late` is listed again, and `deleted-address-returns-without-evidence` may have 6 overrides | **weaker, and no regression.** At a7c49262 the first fails in 2 of 300 streams, and the second has 6 overrides in 3 of 60 |
| 4af67d27, the lab sets no `GOMAXPROCS` | the reflectors run as they do outside a lab |
| 18c9b31a, the explorer offers every relay where it asks for receipts | covers the new messages. A recovered reflector's replay without an offer is no longer searched under that option |

## Tests

| change | verdict |
|---|---|
| 109a8d93, the memory of the pending changes | **was weaker, and is repaired.** A mutant that allocates `byKey` at each compaction passed. The test now compares all three slices |
| ffa30862, `killNodes` erases the record log | keeps the scripted tests as they were before the log |
| 0ef5fc7e, `dormant_test.go` becomes `retired_test.go` | both tests remain, with more cases. The start without a rack is now refused, so the cases of a reload or a vanished device after it cannot occur |
| bcc6c04f, `corrected_rack_id_splits_default_store` | also accepts that refusal. The assertions after the correction are unchanged |
| 2287d7ad, unicasts of a restored port | stricter for a crash, and equal for a handover |
| 5f0c78fe, the run queue in `TestThrottlesOfTwoProcessesConverge` | the same assertion. The former depth now has another target, for which convergence is not tested |
| 044bf194, the version of an imported prefix | counts the changes of the test's only network instead of all |
| feb3e8f5, postponed digests are counted apart | the former assertions remain, with one more outcome |
| 8ee9e503, 5f39c059, d0a734cd | keep their assertions, and add a case |
| 808fc37b, 5dd11704, 62bffecd, d63efd11, f7a73ec9, fd469374, 2150793b | follow a signature or a message format |
| d3a7e937, `undated_timeout_revives_address` | the same steps and check, and it now passes. A new expected failure deletes the record logs |
| 333a4874, `stalled_record_log_blocks_switch_restart` is split | each check remains, and one is added. Those of the signals are still an expected failure |
| 2e87246d, the setup of `reassigned_subnet_leaks_at_cut_off_switch` | no check changes. It no longer covers a reflector's first hour |
| bf1431ca, the path `fill` of `TestOwnerIsIndependentOfOrderAndPath` | the same assertions, on another fixture |
| b30c8710, the mutant `brief-link-denies` | removes the same condition, and is caught |
| 26a7d70d, the topologies of `BenchmarkLongestStep` | asserts nothing. Three cases have fewer addresses in each switch's own racks, so their figures are not comparable with earlier ones |

The mutants of `hasMissedKeys` and `deleteStaleFilters` that [had survived](review-of-lab-changes-for-speed.md#rules-without-a-test) now fail a unit test each, and are in `cmd/mutants/mutants.yaml`.

One test had [lost its effect](campaigns-after-speed.md#mutants) without being changed.

## Steered final broadcasts

The log shows that a switch has steered, and not that a path was late. A mutant takes each tunnel for silent in every other 50 ms.
It fails four or more tests of `internal/edge` and 5 of 5 simulated seeds. With 8 real switches it has 12 `final_mismatches`, and 4 more copies are exempted. The unchanged build has neither.

Logging the age of the unanswered request would add little: a defect of the rule fails the simulator, which exempts nothing, and a defect of the driver gives a true age.

## A limit that the release before also exceeded

`empty-import-compared-with-recovering-reflector` allowed 12 late moves, and had 17 in one timing stream. That was no regression.

| build | streams | with 2 | with 8 | with 17 |
|---|---|---|---|---|
| a7c49262 | 220 | about a quarter | the others | 1, stream 114 |
| ca18f48e | 60 | 15 | 44 | 1, stream 13 |
| ca18f48e, with the scenario below | 120 | 0 | 120 | 0 |

A restarted switch serves at 24.37 to 24.42 s, or at 24.443 s if a BFD detection is at the end of its jitter. Its only VM of VNI 3 is deleted at 24.441 s.
In that case it joins VNI 3 only during the [wait for an absent reflector](bugs/k08-recovery-skips-source-after-brief-heal.md), and the counter gains that join and its 8 addresses.
Without the wait the wrong answer returns, so the test was replaced: one partition starts 100 ms earlier and ends as before, and the limit falls from 12 to 8.
The streams in which that switch never served, and only 2 moves counted, are gone. A second reader (a model) checked the diff, and asked for the lower limit.

## The late fixes of the record log, of retired racks and of vacated racks

Another reviewer (a model) read each changed line of an existing test and of the lab from 9e1e607a to cca3dfc2.

| change | verdict |
|---|---|
| d7e50793, `TestRewriteDropsOnlyWhatPrecedesTheWatermark` | it now writes more than its size limit, and fails without the rewrite or the watermark. **It lost the growth within one process, and is repaired:** a mutant that counts no appended bytes passed, as did one that skips an entry between two chunks. `TestOneProcessRewritesItsFileAndKeepsEveryAddress` fails with each |
| 9696f58d, `TestSwitchLogsMovesAndRemovals` connects a reflector first | **was weaker, and is repaired.** A removal in the table at the start had implied its digests, and a mutant that sends none to an empty reflector passed. `TestLoggedRemovalIsOfferedToAReflectorWithoutNetworks` fails with it |
| 4655b9c2 and d7e50793, `FuzzDecodeEntries` | stricter: it also compares the contents after a compaction |
| 02bd2e86, `TestRolloutConnectsNoRetiredIDOfSkippedProcess` | stricter: one accepted case is now refused, and four are new |
| cec53521, `nice` 4 for every switch | as in a7c49262. No deadline or count changes, and the deleted test was that of the deleted function |
| 2698a428, `harness/retirement.py`; ac00ae96, `partialAnswerFixture` | the same checks |
| `EXPECTED_FAILURES.tsv` | three rows fewer. Their scripts change only in their descriptions, or not at all |
