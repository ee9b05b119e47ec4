# A host that began the load late caused false `stale_overrides`

**Found** by the developers, in [a run of the target](../cold-start-at-the-target.md#a-false-alarm): 26 `stale_overrides` of VMs whose old rack process got its events 0.5 s after the start, while the new one already ran them.

**Cause.** Each rack process sorted the handovers of the whole plan, and then kept its own. Nothing checked that it had finished before the start.

**Fix.** It selects its own before the sort: 150 to 190 ms instead of 290 to 330 for the target's 514,000 events, in two of three runs on a shared host. The third took 770 and 860 ms, so speed alone is no fix.
A process that is late all the same fails the run with exit status 2, instead of producing a wrong verdict.

**Tests.** `TestEventsAreRefusedAfterStartOfLoad` and `TestSelectedHandoversWaitForUnselectedArrivals`.
