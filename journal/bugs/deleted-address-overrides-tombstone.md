# A deleted address overrides the switches' tombstones

**Promise:** B3, C21. **Found** by the [final campaign of 0.4](final-campaign.md#collection-precedes-the-tombstones-of-cut-off-switches). A tester (a model) showed on real processes that the address can stay for good.

**Trigger:** one reflector misses a deletion, the other loses its disk, and the switches are cut off for longer than `tombstone_retention`.

**Cause:** the reflectors verified each other, and the watermark passed a tombstone that only switches still had. At the heal a switch collected it before it had uploaded it, and took the live record.

**Fix:** a restarted reflector stops the collection until it has heard each switch that may have a tombstone of its former process, and a whole retention follows (`server_predecessor.go`).
The mesh returns that process's last Adjacency, which lists them. A switch that had left earlier has nothing that the holder of that record lacks. Without such a record, a reflector with a verified disk awaits every switch.

**Cost:** a switch that fails together with one of its reflectors, or is dead while all restart, suspends collection for up to an hour. Tombstones accumulate meanwhile.

**Tests:** `core/deleted_address_overrides_tombstone`, `open/collection-precedes-tombstones-of-cut-off-switches` (11 of 30 timing streams were wrong), `TestWatermarkWaitsForTheSwitchesOfAnEarlierProcess`.

**What remains,** by reasoning: nothing waits if every reflector has lost its disk and its memory, or for a switch whose only session began after the last Adjacency that the mesh got.

## The first fix broke another promise

It had four lines: no watermark rises until every reflector has heard every switch since its start. Four scripts of earlier bugs then failed, among them `recovery/absent-switch-stops-collection-in-new-fabric`:
C34 promises that a switch which is dead, or not installed yet, does not stop collection, also through a rolling restart.

Waiting only after a start with an empty disk would have passed those too. But an old disk looks like a current one, and loses the same tombstone.

## Holding the watermark caused a regression

The prototype had passed 200 dense seeds, and the first fix passed 2,700 seeds of four distributions. But the saved scenario `sweep-after-discarded-tables` then failed in every timing stream: reflectors with old disks served after 8.7 s instead of 3.9.

A reflector without a table waits for *every* switch if those in reach may have missed a collection, and inferred that from the age of their watermark. A watermark that is held back is old although those switches had a reflector a moment ago.
With a dead switch that wait would have lasted an hour.

Each switch now states its latest verified time in its Introduction, and the reflectors share the latest one from before their start. It replaces the inference "verified up to a retention after the watermark", which remains as a lower bound.
The saved scenario is its test.

| rejected | reason |
|---|---|
| A switch keeps a tombstone from within a gap until a reflector confirms it, and the watermark is not held | the reflector would collect that tombstone at once, so a switch that took the live copy and is cut off again would never get it |
| Distribute the watermark that would apply without the hold | it also rises in a history that has begun after the loss, which would end the protection of late switches while they do not count as behind |

**What remains:** the watermark can jump when a hold ends. If every switch in reach lost its reflectors just before that jump, and all tables are lost within the next 1.25 retentions, the reflectors do not wait for the switch that knows of it.
0.4 had the same window, with a step of the watermark in place of the jump. This is reasoned, and no run has shown it.
