# K2 and K3: fabric time jumps back

Promise: B3, B4, C14. Found by random simulation.

Every node restarts while the racks' links are down, and a reflector's wall clock is in the past. New claims are then numbered below those of an old disk (K3), and new attachments below those that a surviving switch holds (K2).

## Fix

The racks still held the time, but a switch asked only until a reflector had set its clock, and then overwrote it.

- A switch now asks each rack before it first gives it the time, as soon as the link has carrier. Asking once BFD was up let a claim precede the answer in 1 of 60 timing streams. If the rack's time, or its own earlier one, is over 1 s ahead, it reports that and claims nothing for up to 200 ms.
- A running reflector steps forward to a time that more than half of its switches with a working link report. Without the 200 ms, claims preceded that majority in 1 of 30 timing streams.
- A switch whose clock has jumped back lets the next version of each attachment replace the one that it holds, and requests them again.

Waiting for a rack before the first number was not built: an empty disk looks like a first start, which may have no rack.

Cost: racks that reach more than half of a reflector's switches with a working link can now advance fabric time at any moment, and not only at a total restart. A link with carrier whose rack has never answered carries one more datagram per BFD interval. No message is new, and 0e3c786 ignores the report.

If the racks have restarted too, [no node has the time](../indistinguishable-histories.md).

Tests: `journal/open/attachment-after-time-jumps-back.yaml` (from 10 of 30 timing streams to 0), `old-disk-after-time-jumps-back.yaml` (from 6 with `lost_addresses` and 7 with `stale_overrides` to 0), `TestRunningClockStepsOnlyToTheTimeOfMostSwitches`.

## Racks without a link for over 15 minutes

A rack dropped its time then, because the drift exceeds the error of a wall clock. `time-jumps-back-after-holdover.yaml` had 93 to 110 `stale_overrides` in each of 30 timing streams.
The rack now answers with its wall clock, limited to the interval that the drift permits, and none of 30 fails. The lower bound alone would be 4 s behind after a day, which is worse than a right wall clock.
