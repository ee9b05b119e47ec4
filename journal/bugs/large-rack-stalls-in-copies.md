# A switch of a large rack stalls whenever it offers its partial table

**Found** by a developer (a model), in a run of half the target on 53 machines. Each switch of a rack with 100,000 VMs stalled for 120 to 320 ms, again and again. All its links failed each time,
once at the final checkpoint, which gave 12,000 `final_mismatches`.

**Cause:** when a whole table became partial, the switch kept all of it as a left table, its own racks' records included. Each offer and each chunk of an answer then described the union of both.
That union was built in one step, and cached only until the next change of the table.

**Fix:** the left table holds only the dropped records, and no union is built. An offer adds up the digests of the parts, which is the union's digest unless they share a key, and is then requested.
An answer walks the parts together, one bucket at a time. With three such racks on one machine, the longest step of a switch has 20 ms of CPU time.

**Open:** a reflector answers a Selection of such a switch in one step, of 30 to 75 ms.

**Tests:** `TestReducedTableIsCopiedWithoutBuildingItAgain`, `TestUnionEqualsTheMergedParts`.
