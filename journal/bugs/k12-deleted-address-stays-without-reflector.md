# K12: a deleted address stays while a reflector is absent

Promise: H13, C21.

Trigger: switch-3 missed a collection. reflector-1 restarts empty; reflector-2 and the rack stay down.

Expected: no address 10 s after reflector-1 serves, or no answer; convergence within 15 s.

Got: rack 1 until the absent nodes return.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Fix

Found by an independent tester (a model). The reflector served from a table that it knew to be incomplete, so the switch could not tell a deletion from a loss.
It now [waits for the other reflector](k08-recovery-skips-source-after-brief-heal.md). The switch is then not served, and forwards on its last state.

The explorer found one more case in 56 steps: an old disk that is behind the floor, but has no live record to discard, counted as intact. It now waits too.

Still open: if every reflector has lost its table, and one of them or a switch is absent after their recovery, the switch keeps the deleted address until that node returns. For a switch that is at most an hour.

Tests: `test/bugs/recovery/k12_deleted_address_stays_without_reflector.py`, `TestAfterSetup/sweep-after-lost-table`, `TestDiskBehindTheFloorSkipsNoReflector`.

The expected failure `test/bugs/recovery/lost_disks_keep_deleted_address_on_switch.py` shows what remains.
