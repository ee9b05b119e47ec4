# An outdated copy of the stays leaves a returned VM in no rack

Found by an independent tester (a model). `test/bugs/lifecycle/outdated_copy_supersedes_returned_vm.py` shows it.

- **Promise:** B3, H12.
- **Trigger:** The disk of `FILE.vms` is full. A managed VM moves from the `vms` of rack 1 to those of rack 2, and back. Rack 1 applies the return by a reboot.
- **Got:** 8 s later the VM is `superseded` in rack 1, rack 2 does not host it, and the reflector has it in rack 2.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `updateCopy` (internal/daemon/vmcopies.go) keeps a copy with a stay that has ended. `restoreStays` continues that stay, which yields to that of rack 2.
- **Earlier builds:** 9b0f4c1 (2 runs) and 0e3c786 (1 run) pass, so this is a regression of 166f086a.

**Fixed in 0.4** by [one store](../vm-store.md). It was open in 0.3. A full disk leaves the rack an outdated copy or none. Without a copy, [every moved VM of the rack overrides its newer location](full-disk-deletes-copy-of-stays.md), which needs fewer steps. `vm activate` ends this state.
