# A restored record supersedes a later VM that reuses its MAC

- **Promise:** O5 ("A later location supersedes the restored one"), B3. It affects only VMs without a device.
- **Trigger:** A backup has a live record and a tombstone, each with sequence 5. Both VMs are deleted and collected, and new VMs in rack 2 reuse the MACs with sequence 1. Every node stops, and the backup is restored.
- **Expected:** Both VMs are `durable` in rack 2.
- **Got:** Both stay `superseded`. One address is in rack 1, and the other is withdrawn. Guests with a device, and the VMs of a rack process that has kept running, get their addresses back (1 run).
- **Runs:** 3 of 3 fail. `--control`, which reuses the MACs with sequence 6, passes.
- **Cause:** A restored VM without a device yields to any higher number (`handleRejection`, internal/rack/versions.go), although that record's claim time precedes the VM's stay.
- **0e3c786:** fails too (1 run).

Found by an independent tester (a model). `test/bugs/lifecycle/restore_supersedes_vm_with_reused_mac.py` shows it.

## Fix

A restored record is no newer than its claim time. A restored VM without a device adopts a higher number whose revision precedes its own by more than 50 ms, and keeps its own claim time.
It still yields if either record has no revision that is a time, because a number alone may be that of its next stay.

Tests: the script, `TestRestoredManagedVMOutranksHigherNumberOfEarlierStay`.
