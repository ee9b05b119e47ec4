# A repeated activation revives a VM that was deleted later

Found by an independent tester (a model). `test/bugs/lifecycle/repeated_activation_revives_deleted_vm.py` shows it.

- **Promise:** H12, H13, B3.
- **Trigger:** rack 1 has no link, and its managed VM without a device is attached in rack 2 with the same `sequence`. The orchestrator activates it in rack 1, activates it in rack 2, and deletes it in rack 2. Rack 1's process restarts.
- **Got:** the VM is `durable` in rack 1, and its address is live there. Expected: `superseded`, and withdrawn.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `wasConfirmedAfter` (internal/rack/versions.go) compares `confirmed_at` with the tombstone's claim time. That has neither rack 2's later `confirmed_at` nor the time of the deletion.
- **Earlier builds:** 9b0f4c1 (2 runs) and 0e3c786 (1 run) pass, so this is a regression of 60973258.

**Fixed** by [these rules](../migration-claims.md). Before them: A tombstone has the time of its stay's claim, and not that of a later activation or of the deletion. The fix that causes this is kept, because [its bug](repeated-deletion-supersedes-running-vm.md) took the address of a running VM. Here the VM was never detached from the rack that keeps it.
