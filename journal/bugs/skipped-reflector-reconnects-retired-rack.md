# A reflector that has missed a retirement reconnects the rack

**Promise:** S1, C21, O8. Found by a tester (a model).

**Showed:** a rack's process, its switch and one reflector are down while the rack is retired. `retire` lists the three as skipped, and exits with 1. They boot with their old files before the next `config apply`.
A guest of the retired rack then exchanges 20 of 20 datagrams with the VNI's next tenant, and a VM without a device is live again. a7c49262 fails too.
If a replacement has the ID, `config apply --skip-unreachable` adds that, and the former guest still reaches the next tenant.

**Cause:** only a reflector's file keeps a retired rack out. The skipped one still permits the rack on that switch, and the others take its records.
[`checkReusedRacks`](retired-rack-returns-beside-its-replacement.md) tests no reflector, and this case needs no reuse.

**Fix:** one new file among the three keeps the rack out: the process deletes its VMs, the switch drops the link, or the reflector refuses the switch. So `retire` refuses, and changes nothing, while all three are silent.
The operator starts one, or retires all three: [the reflector alone was not enough](retired-reflector-reconnects-retired-rack.md). **Cost:** such a rack's addresses stay until then. Its VMs can be started elsewhere meanwhile.

| other option | why not |
|---|---|
| replicate the retirement as a record | reasoned: the three can start in a partition and serve each other before they hear it. It also needs a second record at each undoing or reuse of the ID, which files that are installed by hand never write |
| a refusal by any reflector takes the link down | a reflector that has missed the *addition* of a rack would disconnect it |
| the reflectors compare `retired_racks` | a pruned entry cannot be told from a missed one |

**Remains:** a reflector that stops between the check and its new file, within one run of `retire`, which then fails and names it. And `retire --admin`, which changes no file.

**Tests:** `storage/skipped_reflector_reconnects_retired_rack`, which now accepts a refusal that changes nothing, retires all three, and makes its former checks; `operator.TestRetirementNeedsOneReachableNodePerLink`.
