# New VMs of one rack block the recovery of the reflectors

Found by an independent tester (a model). Promise: C30. 0e3c786 has no such wait.

**Trigger:** both reflectors lose their disks and one switch restarts, while its rack creates over 85 VMs a second.

**Got:** nothing serves after 12 s and 3,000 new VMs.

**Cause:** the fix of [K15](k15-switch-serves-partial-rack.md) extended the switch's answer to a marker after every 32 routes of any kind.

## Fix

Only a live route whose stay began before the wait's first deadline extends it (`Client.RecordRoute`). Those are finite. The stay is the one in the frame, or the age of a managed VM's claim.
The same recovery takes 0.8 s.

Tests: `test/bugs/recovery/new_vms_of_one_rack_block_recovery.py`, `TestOnlyEarlierStaysPostponeTheAnswerToAMarker`.
