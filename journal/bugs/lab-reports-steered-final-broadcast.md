# The lab reports a steered final broadcast as a wrong answer

Found by a tester (a model), from 106 final mismatches in `scenarios/load/creation-burst.yaml`.

**Symptom:** pauses of 60 ms of one switch gave 19 `final_mismatches` with right tables and exactly one copy per rack. An idle fabric of 500 switches had 85 to 498.

**Cause:** the checker required every final broadcast from the elected forwarder, but steering rightly takes a sibling once that switch's echo is 25 ms late.
The check also caused such lateness: all 32 final flows of one tenant segment started at one instant from one rack, and the run could end before their 32,000 copies had left.

**Fix, in the lab:** the final flows of a tenant segment reach at most 1,024 racks together, so small fabrics keep all 32. With real processes, a copy from a sibling is accepted only if a switch has logged that it steered
this copy around the elected forwarder, and the same ingress has sent another final broadcast to that rack through it. It counts as `final_broadcast_steered`. The simulator keeps the former rule.

The first version needed no log. A reviewer (a model) showed that it [passed a mutant](../review-of-lab-changes-for-speed.md#final-broadcasts) that sends every other broadcast to a healthy sibling.

The second version trusted any such log, so steering that fires on healthy paths still passed. The log now has the age of the unanswered request, which must reach the scenario's round trip + 25 ms. Steering for loss is no excuse.

| 20 real switches | any log | with the age |
|---|---|---|
| a mutant takes the winner's path for lossy in every other 50 ms | passes, 331 excused | 227 mismatches |
| no fault | | passes, 0 excused |
| one switch stops for 60 ms at a time, four runs | | 28, 19, 0 and 38 excused. The first run, at a load average of about 200, also lost that switch's next hops, which is another rule |

It is still weaker than the simulator's rule: the age is the switch's own measurement, so a switch that ignores answers would pass on real processes.

**Tests:** five cases of `violationCases` in `internal/lab/check`. On 20 real switches, the mutant `election-prefers-the-lowest-weight` has 399 mismatches.
