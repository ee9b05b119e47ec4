# A restore keeps a deleted VM of a dead switch's rack

**Found** by a tester (a model), in 0.4. After the loss of all nodes and a restore, a VM that was deleted since the backup was live for over 5 address timeouts. The manual promises one.

**Cause,** by the tester's reading: only a switch of its rack can time it out.

**Not fixed,** and not attempted yet.

**Test:** `core/restore_revives_vm_of_dead_switch`, an expected failure.
