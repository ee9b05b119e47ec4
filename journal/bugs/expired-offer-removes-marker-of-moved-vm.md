# An uncommitted migration from a full disk brings a configured VM back at the next restart

Found by an independent tester (a model). It is the remainder of [a detach on a full disk](full-disk-revives-configured-vm.md), and needs three faults.

- **Promise:** B3, H12, and docs/hosts.md (Restarts): a migrated VM of `vms` stays away.
- **Trigger:** The source's disk is full. A managed VM of `vms` migrates and becomes `durable` at the destination, but the caller stops before the commit. The source's process restarts 3 s later.
- **Expected:** The VM is `superseded` at the source, as before the restart, or absent.
- **Got:** The source takes the address back, and the location alternates between the racks.
- **Runs:** 3 of 3 fail. `--control`, with an empty disk, passes.
- **Cause:** After 1.5 s, `expireOffer` calls `returnMarkedVM` (internal/daemon/vmmarkers.go), which removes the marker. The VM is then superseded, but that cannot be saved. Without a file or a marker, the next start hosts it as a new stay.
- **0e3c786:** has no `/v1/vm/migration/begin`. The parent of 78f5f3b refuses it for this VM on a full disk.

## Fix

A configured VM without a file now [continues its stay](configured-vm-overrides-move-during-outage.md), so the later one supersedes it. That needs a free block at an earlier start of the process.

Tests: `test/bugs/lifecycle/expired_offer_removes_marker_of_moved_vm.py`.
