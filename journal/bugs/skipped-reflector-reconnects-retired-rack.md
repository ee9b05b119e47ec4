# A reflector that has missed a retirement reconnects the rack

**Promise:** S1, C21, O8. Found by a tester (a model).

**Showed:** a rack's process, its switch and one reflector are down while the rack is retired. `retire` lists the three as skipped, and exits with 1. They boot with their old files before the next `config apply`.
A guest of the retired rack then exchanges 20 of 20 datagrams with the VNI's next tenant, and a VM without a device is live again. a7c49262 fails too.
If a replacement has the ID, `config apply --skip-unreachable` adds that, and the former guest still reaches the next tenant.

**Cause:** only a reflector's file keeps a retired rack out. The skipped one still permits the rack on that switch, and the others take its records.
[`checkReusedRacks`](retired-rack-returns-beside-its-replacement.md) tests no reflector, and this case needs no reuse.

**Fix:** none yet. The reflectors would have to replicate the retirement, and refuse the rack's links until an operator adds it again.

**Test:** `storage/skipped_reflector_reconnects_retired_rack`.
