# Review of the tests that the last fixes of 0.5 changed

A model that wrote none of these changes read their diffs. It did not run the former versions.

| change | verdict |
|---|---|
| `storage/skipped_reflector_reconnects_retired_rack` retires the three silent nodes after a refusal | as strict: the same nodes start with old files, before the same checks. It accepts a refusal or a success, so only a unit test pins the refusal |
| three tests of `internal/sys/recordlog` get their log without its goroutine in another way | the same assertions |
| the overlaps of subnets are compared with a search by pairs in the test | stricter: the reference is no longer the code under test |
| `networks/resolved_overlap_stays_unrouted` and `deleted_network_hides_later_subnet` make their conflict by a restore | the same final checks, after a trigger that an operator can cause. By their author, both fail in 0.4 |
| `clients/cni_chain_fails_with_egress_bandwidth` also measures the limit | stricter. It takes under 90% of the datagrams for a limit, which shows that one applies and not its rate |
| `TestDuplicateIPsAreLoggedOncePerInterval` ignores the binding of its VM's own IP | as strict: that IP is none of the three disputed ones |
| two tests of `internal/reflector` apply their records as originated | the same assertions |
| `delayed-announcement-of-former-owner` was listed as `intermittent<=30` | **bounded nothing, repaired.** It fails all 30 streams, so it is `always`, and the test refuses such a row |
| `storage/retired_reflector_reconnects_retired_rack` accepts a refusal, and also sends broadcasts | stricter in its check. As above, it does not pin the refusal |
| `clients/upgrade_interrupts_frr_border_router` takes the order of halves that step 1 accepts, and covers steps 4 and 5 | as strict: one order must be accepted, and that must keep the traffic. The former cases of `check-halves` keep their results |
| `FuzzDecodeEntries` expects no tombstone from before a damaged entry | one expectation is changed, as its fix requires. A loss of any other entry still fails |
| the switch's fixture sends the highest VNI | it keeps the joins of the existing tests from being provisional |
| [a provisional join](provisional-joins.md) is logged as a fill | **a weaker check, without a change of the checker.** An empty provisional table would meet the deadline of a join unless a packet used it |
| `recovery/later_subnet_change_loses_to_earlier_one` and `reassigned_subnet_leaks_at_cut_off_switch` make their conflicts by restores | every check is kept, with three more preconditions. By their author, each fails with a mutant of its fix |
| `harness/delayed_migration.py` removes the source's address before the traffic | the same trigger and the same check, without a command of unbounded duration inside the pause. Nobody has run it against a build with the original bug |
| `gateway/rack_restart_loses_third_party_broadcasts` went from `always` to `intermittent` | the row no longer requires a failure; only its known check may fail |
| the fake device of `agenttest` reports `IsReleased` | as the real one does |

## The checkers

Another model that wrote none of them read the [changes of both checkers](narrower-exemptions.md), and accepted them. It required that [no check of CI depend on the host's speed](checks-that-can-fail.md#the-black-box-run).

## Shared code of the scripts

Equal functions and runs of statements moved from 45 scripts to `test/bugs/harness`, nearly all by a program that compares syntax trees. That removes about 670 lines, and pairs of six or more similar lines fell from 250 to 193.
The longest that remain differ in a constant or in one step, or are a few lines of setup.

## One row is looser

`one-way-link-behind-long-outbound-delay` may have 250 `isolated_drops` instead of 241. This is looser, and was approved by a model that wrote neither the row nor the change that met it.
Its counts come in steps of about 80 per affected flow. At c4f755eb, streams 0 to 119 reach 237 and 241, and a change of unrelated timing gave 245 in stream 28, with 7 of 30 streams failing instead of 6. Those are the same three flows, and a fourth still fails.
Its limit of failing streams also [rose from 9 to 12](bugs/split-rack-announces-on-one-link.md).
