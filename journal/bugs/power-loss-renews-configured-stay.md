# After a power loss, a configured VM overrides its newer location

- **Found by:** an independent tester (a model).
- **Promise:** B3, H12.
- **How it shows:** The admin socket is on a persistent file system, as in the example of docs/configuration.md. Power fails 7 s after the first start, before the kernel writes dirty pages, so `ADMIN_SOCKET.vms/configured.stays` is empty. The VM is attached in another rack. The returning rack takes its address back, and the newer VM is `pending`, although the synced `FILE.vms/configured.stays` is intact. A directory that was full at the first start also leaves the VM active in both racks after a restart.
- **Cause:** `restoreStays` in `internal/daemon/vmstays.go` reads the synced file only if the whole directory is missing, not if its `configured.stays` is missing or unreadable. The VM then begins a new stay.
- **Release:** 0e3c786 has it too, without either file.

## Fix

A file that was not synced took precedence over its synced copy. That also applied to the file of a single VM: an empty one revived a migrated VM, and then replaced its intact copy.

- A file and its directory are synced before the copy changes, except on tmpfs. So a power loss leaves no file that is older than its copy, or missing.
- A start reads the copy of an unreadable file, and of a missing `configured.stays`. Invalid JSON never replaces a copy.
- The copy of `configured.stays` is written also if the original cannot be.

The missing file of a single VM is still not restored, because its deletion returns the VM to its rack.

Cost: two more `fsync` calls for each save of a configured VM, if the admin socket is on a persistent file system. To begin new stays, both `configured.stays` files must be deleted.

Tests: `TestCopyReplacesUnreadableStaysFile`, `TestCopyReplacesEmptyFileOfMigratedVM`, `test/bugs/lifecycle/power_loss_renews_configured_stay.py`.
