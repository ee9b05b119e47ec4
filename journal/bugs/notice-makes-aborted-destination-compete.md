# A notice makes the restarted destination of an aborted migration compete

- **Found by:** `test/bugs/lifecycle/abort_leaves_vm_in_restarted_destination.py`, 32 of 32 runs, from the commit that asks the old rack before probing it.
- **Cause:** a notice of a claim that follows a rack's restart makes its restored VM a duplicate, which never yields. A probe used to come first, and its rejection had superseded a managed VM before any notice arrived. So the rule was wrong for managed VMs all along, and the order hid that.

**Fix:** the claim's time decides only for an unmanaged VM. For a managed one, the version in the rejection already tells a duplicate from an abort. The 48 scripts that mention a duplicate or a superseded VM pass.

The intermittent duplicate in `lifecycle/returning_machine_takes_unmanaged_vm_back.py` had the same symptom. [Its entry](returning-machine-takes-unmanaged-vm-back.md#a-frame-that-precedes-the-notice) has the race.
