# An attach whose `netns` is a FIFO blocks every later attach

**Promise:** H5 (a refused call gets 400 or 422).

**Trigger:** `/v1/vm/attach` with a `netns` that names a FIFO.

**Expected:** HTTP 422, and other calls work.

**Got:** neither that call nor a later valid attach is answered within 10 s.

**Runs:** 4 of 4. **Control** (a regular file): passes, 3 of 3.

**Cause:** `enterNamespace` (internal/sys/tap/tap.go:55) opens the path without `O_NONBLOCK`, while `addOrRepeat` holds `vmService.mutex`.

**Fix (untested):** open with `O_NONBLOCK`. internal/daemon/reload.go already guards against a FIFO.

**Elsewhere:** from the code: detach, activate, the saving of VM files and the shutdown take the same mutex.

## Fix

Found by an independent tester (a model).

The namespace is opened with `O_NONBLOCK`. A slow device also no longer delays other VMs: see [concurrent-migrations-disconnect-vms](concurrent-migrations-disconnect-vms.md).

Tests: `test/bugs/lifecycle/fifo_as_netns_blocks_vm_api.py`.
