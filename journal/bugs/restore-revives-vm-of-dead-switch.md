# A restore keeps a deleted VM of a dead switch's rack

**Found** by a tester (a model), in 0.4. After the loss of all nodes and a restore, a VM that was deleted since the backup was live for over 5 address timeouts. The manual promises one.

**Cause,** by the tester's reading: only a switch of its rack can time it out.

**Not fixed.** With [the switch's log](../switch-record-log.md) applied to every answer, `leaf-2` was right and both reflectors stayed wrong, and that rule diverged in 9 of 400 dense seeds.
Uploading the logged deletions would pass the script only because a small log is not rewritten yet: it drops a tombstone when the fabric does, and a real backup is older than that.
After the collection, no disk tells this history from one in which the VM still runs behind a switch that is cut off, short of whole tables on every switch. A timeout would hide those live VMs.

**Test:** `core/restore_revives_vm_of_dead_switch`, an expected failure.
