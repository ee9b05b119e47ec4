# A late restore omits a rack whose switches use other reflectors

Found by an independent tester (a model). `test/bugs/operator/late_restore_omits_other_site.py` shows it.

- **Promise:** O5. docs/incidents.md: "stop one reflector", and "the addresses of racks without a working link are restored".
- **Trigger:** every node stops, and the reflectors lose their disks. All but rack 1 and its switch run again for longer than `tombstone_retention`. The backup is restored on a reflector that this switch does not use.
  With the default assignment of an inventory, most reflectors of other sites are such.
- **Expected:** every reflector has the 10 addresses of rack 1.
- **Got:** `restore` exits 0, and each reflector has 0 addresses.
- **Runs:** 3 of 3 fail. `--control`, which restores a reflector of that switch, passes 2 of 2.
- **Cause:** `reinstateBackup` (internal/reflector/reinstatement.go) skips a rack for which `isFabricRack` (internal/reflector/suspects.go) is false. That knows only the reflector's own `switches` and the attachments.
  No disk has attachments, and `replaceLostAttachments` (internal/reflector/unattached.go) writes no placeholder while the rack has no address.
- **0e3c786:** passes, because it does not collect in that state. 31b64c7 fails.

## Fix

A rack without any attachment is reinstated too. If no reflector has it in its configuration, its addresses time out about 7 s after all serve, as after any restore. Test: the script.
