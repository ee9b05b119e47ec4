# A late restore of every reflector blocks the fabric while one rack is down

- **Promise:** O5; docs/incidents.md: "it serves once one of them has connected".
- **Trigger:** The reflectors lose their disks and run empty for longer than `tombstone_retention`, while one rack is down. The backup is then restored on each reflector, or on the only one. The switches keep running.
- **Expected:** The reflectors serve, with the backup's addresses of that rack.
- **Got:** No reflector serves (`rack_awaited`) in the 45 s that the script waits, and a new VM of a working rack stays `pending`. A switch that restarts meanwhile gets no table. The rack's return ends the wait, whose bound is `MaxSwitchAbsence`, one hour.
- **Runs:** 2 of 2 fail. `--control`, which restores one of two reflectors, passes.
- **Cause:** A switch supplies the floor, which discards the restored records. `recordDiscard` (internal/reflector/reinstatement.go) also makes them suspects, so `isRecoveryHeld` waits for their rack unless another reflector serves. `reinstateBackup` runs only after the recovery.
- **0e3c786:** does not have it. 31b64c7 has it.

Found by an independent tester (a model). `test/bugs/recovery/late_restore_of_every_reflector_blocks_fabric.py` shows it.

**Fix:** a recovery waits for no rack without a link whose records the backup will supply. Test: `TestBackupBehindTheFloorKeepsOnlyUnknownAddressesOfRacksWithoutALink`.
