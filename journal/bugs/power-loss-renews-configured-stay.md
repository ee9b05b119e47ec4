# After a power loss, a configured VM overrides its newer location

- **Found by:** an independent tester (a model).
- **Promise:** B3, H12.
- **How it shows:** The admin socket is on a persistent file system, as in the example of docs/configuration.md. Power fails 7 s after the first start, before the kernel writes dirty pages, so `ADMIN_SOCKET.vms/configured.stays` is empty. The VM is attached in another rack. The returning rack takes its address back, and the newer VM is `pending`, although the synced `FILE.vms/configured.stays` is intact. A directory that was full at the first start also leaves the VM active in both racks after a restart.
- **Cause:** `restoreStays` in `internal/daemon/vmstays.go` reads the synced file only if the whole directory is missing, not if its `configured.stays` is missing or unreadable. The VM then begins a new stay.
- **Release:** 0e3c786 has it too, without either file.

Test: `test/bugs/guests/power_loss_renews_configured_stay.py`.
