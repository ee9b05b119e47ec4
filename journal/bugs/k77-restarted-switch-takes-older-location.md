# K77: a restarted switch takes an older location than its previous process held

Promise: B3 ("even after restarts"). Found by an audit of the checker, which excuses it as `item_1_newer_location_without_reachable_copy`.

## Status

Open. A switch keeps nothing across a restart, and no reachable node has the newer location. `journal/open/old-disk-after-every-copy-is-lost.yaml` had a case that the checker counts. It passes under 30 timing streams since the reflectors [ask for routes](restart-of-all-nodes-serves-empty-table.md), which does not remove this cause.

One attempt, the cheapest form of saving whom to wait for: a starting switch skips none of its reflectors. The excuse applied in 68 of 100 `dense` seeds, with it and without it.
So the missing copy is rarely on a skipped reflector of that switch. The attempt would also let one dead reflector stop every restart of its switches, and was not kept.

Waiting cannot repair a case in which every copy is lost. The switch would have to sync each change of location to a disk of its own before it forwards by it, as a reflector's disk may lose any of them.
That needs a store on 1,500 switches, and a sync in the path of each move. It was not built, so this is no proof that no fix exists.

`journal/open/source-skipped-during-own-isolation.yaml` and `join-precedes-own-deletion.yaml` are expected failures in which the checker counts it. The second shows K7 too.
