# A staggered restart revives an expired rack

**Promise:** C40, B4. Found by a tester (a model).

**Showed:** a rack with two switches expired, and one of those was stopped. The other nodes restarted with their disks, an unrelated switch 6 s after the rest. The address was live on every node, and did not expire again. With a single switch, which runs, it returns for `address_timeout`. It is no regression: 0.4 and a7c49262 fail too.

**Cause:** a switch logs no mark of its own link, and a sibling's only if it has that when the rack expires. Without a mark it announces its link as not expired. That record is the rack's latest, so the marks that other switches upload later have no effect.

**Fix:** a switch logs the marks of its own racks too, and its link inherits one before the first session. That record follows the mark's sequence number, so any later one on a reflector outranks it.

**Test:** `core/staggered_restart_revives_expired_rack`, `edge.TestRestartedSwitchInheritsTheLoggedMarkOfItsRack`.
