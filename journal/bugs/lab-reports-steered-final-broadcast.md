# The lab reports a steered final broadcast as a wrong answer

Found by a tester (a model), from 106 final mismatches in `scenarios/load/creation-burst.yaml`.

**Symptom:** pauses of 60 ms of one switch gave 19 `final_mismatches` with right tables and exactly one copy per rack. An idle fabric of 500 switches had 85 to 498.

**Cause:** the checker required every final broadcast from the elected forwarder, but steering rightly takes a sibling once that switch's echo is 25 ms late.
The check also caused such lateness: all 32 final flows of one tenant segment started at one instant from one rack, and the run could end before their 32,000 copies had left.

**Fix, in the lab:** the final flows of a tenant segment reach at most 1,024 racks together, so small fabrics keep all 32. With real processes, a copy from a sibling is accepted only if the same ingress
has sent another final broadcast to that rack through the elected forwarder. A wrong election affects all of them, so it still counts, and so does a missing copy. The simulator keeps the former rule.

**Tests:** three cases of `violationCases` in `internal/lab/check`.
