# Making CI able to fail

A review of 0.4 by a model found checks that passed whatever they saw. [Another entry](narrower-exemptions.md) has the exemptions of the checkers.

## The black-box run

It asserted 8 counters in one sealed run, which cannot see a hop. It now asserts all but the deadlines and `migrant_duplicates`, with and without sealing, which adds half a minute. The checker's self-test runs on a saved record.

| mutant | violations of the new run | any of the former 8 counters |
|---|---|---|
| `ingress-delivers-besides-the-forwarder` | 1,056 `duplicates`, 53 `loops`, 97 `migrant_duplicates` | no |
| `reflector-serves-without-catching-up` | 495 `lost_addresses` | no |
| `claim-increments-the-known-number` | 13 `stale_overrides`, 10 `watch_regressions`, 2 `migrant_duplicates` | no |
| `broadcast-names-its-source-rack` | no verdict: a call timed out, which fails the run too | |

**False failures,** on 3 cores where the harness asks for 6, of a host with a load average of 100 to 240:

| runs | passed | failed |
|---|---|---|
| 14 saved records of the former harness, checked again | 14 | |
| 11 runs, at times beside builds on the same cores | 9 | two, each with a median of at most 0.1 idle cores. Both had `migrant_duplicates`, [a known issue of such hosts](bugs/migrating-guest-gets-broadcast-twice.md#on-a-saturated-host). In one, moves took 21 s, so it also converged late |
| 7 self-tests | 7 | |
| a self-test beside a second harness | | 6 of its 34 corruptions added no violation, because the record already had them |

So `smoke` waits 2 minutes longer for convergence and only prints `migrant_duplicates`, and the self-test of CI has a saved record. My first version did that only below 8 cores, but a reviewer (a model) objected that a large host can be noisy too.

The records of two of those self-tests had violations. One had three steered final broadcasts. In the other, an unmanaged guest's address timed out after 3 s during its migration, and reached its new rack after 4.1 s.
The times fit a `vm activate` that waited that long, so that the old stay rightly timed out. That is inferred: the record was not kept.

## Listed scripts

Any failed check counted as the expected failure, and an intermittent script passed either way. Each row now has a pattern for the checks that may fail, with a bound where the script has only one check.
An exception of a thread before a failed check is an error too. `TestOnlyKnownChecksMayFail` has the cases.

| intermittent script | may fail with | seen |
|---|---|---|
| `rack_restart_loses_frames` | 30 to 149 of 150 frames | 123 to 140, in 13 runs on saturated cores |
| `full_size_flood_drops_other_tenant` | under 200 lost of about 900 | up to 23 |
| `start-lag-accumulates-and-delays-moves` | a move of under 2 s | 1.01 s |

An `always` row may still have `-`, which permits any check.

## Upgrade tests

With `CI` set they fail without the earlier releases. `.ci/run` deepens a shallow clone. If that fails, it skips them and says so in its last line, but exits 0: a clone's depth is no property of the commit under test.

## Packets across networks

`scenarios/bilvane-cross-network.yaml` is the full-size scenario with them, and [has run](late-answers.md).

## Tests that had passed or failed without a known cause

| test | finding |
|---|---|
| the stall of `TestQEMUGuestGetsLeaseAndMigrates` | [still not traced](bugs/qemu-guest-panics.md#a-stall-without-a-panic), after 144 further migrations |
| `TestOneMACAliveOnTwoRacks` at its limit | the cause was [the escape from the backoff](bugs/managed-reclaims-escape-backoff.md). Its loosened window is restored, and seeds 1 to 60 pass |
| `bridged-copy-after-first-attempt`, and eleven scenarios that "pass now" | no wrong answer in 150 timing streams each, so their passes are no accident of timing, although no fix was traced for those eleven. `heal-of-40-ms-through-a-switch` has 6 `late_moves` in stream 61, not traced |
| `TestPoisonRecordIsQuarantined` on two cores | its one mismatch fits [a steered final broadcast](bugs/lab-reports-steered-final-broadcast.md), which pauses of 60 ms reproduce and the checker now excuses with evidence |
| a drain that lost packets on a busy host | it [now waits for every switch](bugs/drain-returns-unconfirmed.md). False detections on such a host can still lose packets |
