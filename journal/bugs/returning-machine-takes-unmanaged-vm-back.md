# Undoing a retirement makes a relocated unmanaged VM a duplicate

- **Promise:** O6 ("A VM started elsewhere keeps its address"), O8, B3. It affects only VMs without a device.
- **Trigger:** A machine with a reflector, a switch and a rack process dies, and is retired. Its unmanaged VM is attached in another rack. The machine starts again, and the retirement is then undone.
- **Expected:** The restored VM becomes `superseded`.
- **Got:** Neither is superseded, and the address still alternates after 10 s. It is right if the inventory is applied before the machine starts (1 run).
- **Runs:** 3 of 3 fail. `--control`, which uses a managed VM, passes.
- **Cause:** The machine's own reflector still has the old location, so `applyNotice` (internal/rack/notices.go) verifies the VM. Its record then gets a new number, above that of the later stay. By the code, the other rack's reclaim follows the start of the process, so `recordDuplicate` (internal/rack/versions.go) makes the two compete.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/lifecycle/returning_machine_takes_unmanaged_vm_back.py` shows it.

## Fix

A restart is no evidence of a guest, so it must not make a location newer. A restored, emulated VM reports a stay that any record of its rack covers, and so keeps its number.
After a probe that reports another rack's claim, it dates no frame until a notice has dated that claim.

Three attempts failed, each in at least 2 runs. A margin of 50 ms on the saved start of the stay still let the record get a new number.
With the number kept, the VM's remaining gratuitous ARPs took the address back before a notice arrived. With those undated, its answer to the probe that they caused did.

The script then still failed in 1 of 5 runs, under load. The other claim precedes the start of the process by only milliseconds, probably less than the clocks of the two sides differ.
A claim is now a duplicate only if it follows the VM's verification. Before that, any claim after the start of its stay supersedes it anyway.

A VM whose record the returning side lacks still gets a new number.

Tests: the script, `TestRestoredUnmanagedVMKeepsItsRecord`, `TestRestoredVMDatesNoFrameBetweenProbeAndNotice`.

The expected failure `test/bugs/lifecycle/restored_vm_overrides_move_in_partition.py` shows what remains.

## A frame that precedes the notice

The script still failed in about 1 of 24 parallel runs. It did not fail in 36 runs of a build that logged every claim and notice, so the cause is inferred from those logs and the code.
The mesh heals 180 to 510 ms after the VM's verification, while the five rounds of its announcement still run, and the rack also announces it on the link that returns. Those frames have dates.
One that reaches a switch after the other rack's record, and before the rack has read the notice, takes the address back. The other rack's reclaim then makes a duplicate.

Undating the frames on the rack cannot close that window, because the rack does not know when the record arrives. So the switch decides: a frame of a restored, emulated VM claims over another rack's
live record only once the rack has answered a notice of that record. If the other record is the older one, the claim is 100 ms later. `TestRestoredVMTakesNoAddressBeforeItsRackAnswersANotice` shows the race without the rule.
With it the script passes 36 of 36 parallel runs, which proves little, since it did so before.
