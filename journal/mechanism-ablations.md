# What each mechanism gains by itself

Each file in `ablations/*.patch` replaces one mechanism by the plain RFC behavior or a simpler rule, and
names its base commit. The same seeds ran with and without it:

```
git apply journal/ablations/NAME.patch
go run journal/ablations/measure.go 300                 # random seeds 1 to 300
go run journal/ablations/measure.go 100 SCENARIO.yaml   # one scenario under seeds 1 to 100
```

The scenarios are in `ablations/` and `internal/lab/sim/testdata/hard`. Cells count the seeds with a
violation. Without a patch, 0 of the 300 random seeds fail.

| patch | replaces | random, of 300 | scenario | without the patch, of 100 | with it | counters |
|---|---|---|---|---|---|---|
| `egress-election` | ingress naming: every switch of a rack gets a copy, and its own election decides | 115 | `forwarder-isolated` | 0 | 31 | `duplicates` in 102 random seeds, `late_broadcasts` in 35 |
| `timer-election` | the same, and a returning link waits 3 s as in RFC 7432 | 214 | `forwarder-joins` | 0 | 100 | `duplicates` in 84, `late_broadcasts` in 200. The scenario's longest gap rises from 26 ms to 2,964 ms |
| `highest-plus-one` | fabric time as an unmanaged VM's number | 19 | `racing-moves` | 1 | 100 | `stale_overrides` |
| `wall-clock` | fabric time by the wall clock, whose error is up to 50 ms | 14 | `racing-moves` | 1 | 81 | `stale_overrides` |
| `no-nonce` | the probe's nonce | 6 | `racing-moves` | 1 | 33 | `stale_overrides` |
| `no-probe-relay` | relaying a reply to the sibling that probed | 38 | `racing-moves` | 1 | 6 | `late_moves`. The median of a random seed's slowest move rises from 26 ms to 451 ms |
| `no-rack-tie-break` | the rack in the version order | 0 | `racing-moves` | 1 | 1 | none |
| `highest-plus-one-no-rack-tie-break` | both | 22 | `racing-moves` | 1 | 92 | `final_mismatches` in 55 seeds of the scenario, against 0 with `highest-plus-one` alone |
| `switch-numbers-managed` | the VM's own number: a switch numbers it from a data frame | 0 | `managed-traffic` | 0 | 79 | `stale_overrides` |
| `withdrawal-new-sequence` | a timeout that keeps the number | 1 | `partition-aging` | 1 | 97 | `lost_addresses`, `late_moves` |
| `sweep-after-partition` | merging: a reflector deletes what a returning peer lacks | 18 | `partition-aging` | 1 | 98 | `lost_addresses` |
| `per-address-withdrawal` | one attachment record: a route per address goes ahead of it | 0 | `large-rack-link` | 0 of 8 | 2 of 8 | `late_withdrawals`. The median and maximum of the slowest withdrawal rise from 11 and 14 ms to 39 and 700 ms |
| `one-fifo` | the reflector's bulk window | 0 | `resync-under-moves` | 0 of 8 | 1 of 8 | one run error, whose cause was not read. The other seven show no slower move, so this is inconclusive |
| `deliver-whenever-named` | the egress's own election | 0 | `forwarder-isolated`, `forwarder-joins` | 0, 0 | 0, 0 | none |

The `one-fifo` scenario ran on the later tree that has the upload window.
The baseline's two failures are defects that `hard-cases.md` describes.

## Reading the results

- A timer does not replace ingress naming. It removes a few duplicates and adds a gap of 3 s.
- With numbers in nanoseconds the rack tie-break never decided anything. It matters only when numbers tie.
- Delivering whenever named gave no duplicate, and no gain: 311,335 broadcast copies were missing in the
  random seeds against 311,309, and 1,163 against 1,166 in `forwarder-isolated`. The 40 to 50% fewer drops of
  the early model did not appear, because an egress that disagrees redirects. The election stays.
- Random seeds alone would have justified neither keeping the number in a withdrawal nor the managed
  VM's own number. They need directed scenarios.

## Limits

Computation takes no simulated time. So `per-address-withdrawal` and `one-fifo` show only the cost of bytes
in the simulator's TCP buffers of 1 KiB to 384 KiB, and neither was measured on real processes.

The first `switch-numbers-managed` patch changed nothing: it came after the check for a running reclaim,
which every stale frame met first. A broadcast count that was identical to the baseline's gave it away.
