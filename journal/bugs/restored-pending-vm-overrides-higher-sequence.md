# A restored VM that was pending overrides its later stay, which has a higher sequence

Found by an independent tester (a model). `test/bugs/lifecycle/restored_pending_vm_overrides_higher_sequence.py` shows it. The restored VM must have no device; the later stay may be a guest.

- **Promise:** B3, C14, H12.
- **Trigger:** the process of rack 1 is killed while its managed VM with sequence 1 is `pending`. The VM is attached in rack 2 with sequence 2, and becomes `durable`. Rack 1 restarts during a partition of the two sites, which then heals.
- **Expected:** the address stays in rack 2, and the VM of rack 1 is `superseded`.
- **Got:** within 0.1 s of the heal, the address is in rack 1, and stays there for the 20 s observed. The silent guest in rack 2 is `superseded`.
- **Runs:** 3 of 3 fail. `--control`, which restarts rack 1 after the heal, passes 2 of 2.
- **Cause:** the switch of rack 1 does not know the address, and `receiveAnnouncement` (internal/edge/learning/learn.go) asks for a recent claim time. `handleRejection` (internal/rack/versions.go) raises the revision to the present, and leaves `isStayRestored` set.
  After the heal, `followsStayOf` takes that revision for the start of the stay, and the rack adopts sequence 2.
- **0e3c786:** fails too. 31b64c7 passes, so [`followsStayOf`](restore-supersedes-vm-with-reused-mac.md) has brought it back.

## Fix

`followsStayOf` compares the revision that was saved, and not one that a switch's request has raised since. Tests: the script, and `TestRevisionForAnUnknownAddressDatesNoRestoredStay`.

[A second restart](second-restart-overrides-higher-sequence.md) needed another fix.
