# `vm migrate` to a prepared port succeeds, and leaves the VM active nowhere

**Promise:** B3; H4 ("other settings fail").

**Trigger:** `vm prepare --to-rack 2` for an unmanaged VM, then `vm migrate --to-rack 2`. No fault; default settings.

**Expected:** the VM is `durable` in rack 2, or the command fails and the VM stays in rack 1.

**Got:** exit 0 and "migrated to rack 2". The VM is gone from rack 1 and `inactive` in rack 2, and the address still points to rack 1 after 5 s.

**Runs:** 3 of 3. Control (no prepare): 3 of 3 pass.

**Cause:** `compareRequest` and `hasSameSettings` (internal/daemon/vms.go) ignore `inactive`, so the active attach counts as a repeat of the inactive one.

**Fix:** an attach without `inactive` activates a port that is still inactive, or fails.

**Same mistake:** an attach of a managed VM without a higher `sequence`.

## Fix

Found by an independent tester (a model).

An active attach to an inactive port is no repetition. With `migration` or a higher `sequence` it activates the port, and otherwise it fails. `vm migrate` also activates an unmanaged VM's superseded port.

Tests: `test/bugs/lifecycle/migrate-after-prepare-stays-inactive.py`, `TestEveryOperationInEveryVMState`, `TestUnmanagedVMMigratesToItsSupersededPort`.
