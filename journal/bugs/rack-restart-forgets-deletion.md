# A rack restart forgets a confirmed detach

**Promise:** H13, C32.

**Trigger:** `vm detach` of a managed VM succeeds while the rack's links are down. The rack process restarts (SIGTERM) before they return. Default settings.

**Expected:** the address is withdrawn once the links work: "a rack repeats a deletion for 5 minutes".

**Got:** 15 s after every node is settled, the address is live, and `locate` exits 0. Only `address_timeout` (300 s) can remove it.

**Runs:** 4 of 4. Control (no restart): 3 of 3 pass.

**Cause:** `detachVM` (internal/daemon/vms.go) removes the VM's file at once. The unanswered deletion exists only in memory (internal/rack/vms.go:317).

**Fix:** replace the file by a deletion record, restore that, and remove it after the verdict.

**Same mistake:** the retained deletions of internal/rack/deletions.go. `insertVM` (vms.go:290) also discards an unanswered deletion for an `inactive` attach, whose detach withdraws nothing.

## Fix

Found by an independent tester (a model).

A detach replaces the VM's file by a record of the deletion, which a restart announces again. It is deleted after a switch's answer, which means that two disks have the withdrawal.
An inactive port of the same address carries the record along. The repetition of an answered deletion for 5 minutes does not survive a restart.

Cost: 0e3c786 logs such a file as invalid, and restores nothing from it.

Tests: `test/bugs/lifecycle/rack-restart-forgets-deletion.py`, `TestRestartKeepsPreparedMigrationAndUnansweredDeletion`.
