# On a stalled disk, polls of the VM list block the admin socket

Found by an independent tester (a model). `test/bugs/lifecycle/stalled_disk_blocks_admin_socket.py` shows it.

- **Promise:** docs/hosts.md (Restarts): only "the calls for that VM wait". docs/api.md: `/healthz` answers while the event loop runs.
- **Trigger:** The disk of `ADMIN_SOCKET.vms` is frozen, and a guest uses a new IP. An agent calls `/v1/vm/list` 600 times, one at a time, and closes each connection at its timeout.
- **Got:** `/healthz` and `/v1/status` do not answer 12 s later, although no client is connected.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `listVMs` (internal/daemon/vms.go) waits in `lockVM` and ignores its context. Each such handler keeps one of the 512 connections (internal/admin/connections.go).
- **0e3c786, 1 run:** passes, so this is a regression.

## Fix

A query must end with its client. `list` and `wait` stop waiting for a VM's lock when their request is canceled, which releases the connection.

A call that changes a VM still waits, and takes effect when the disk resumes: its caller may have sent a rollback that must follow it. So 512 abandoned changes during one stall still block the socket.

**Cost:** a client that half-closes its connection gets `context canceled` from a `list` or `wait` that overlaps a save.

Tests: the script, `TestCanceledQueryReleasesConnectionWhileSaveIsBlocked`.
