# After two restarts in one partition, a pending VM overrides a higher sequence

The remainder of [a find](restored-pending-vm-overrides-higher-sequence.md) of an independent tester (a model). `test/bugs/lifecycle/second_restart_overrides_higher_sequence.py` shows it. It needs a managed VM without a device.

**Cause:** the rack saves the revision that a switch's request has raised, and the next start takes it for the time of the stay.

One attempt saved the earlier revision instead. Each restart then raised it again, and [a detach withdrew a later stay](unsaved-refresh-withdraws-later-stay.md). It was undone.

## Fix

The VM's file, and that of the configured VMs, have both values: `revision` for the announcement, and `restored_revision` for `followsStayOf`. A file without the second is read as before, and an older build ignores it.

Tests: the script, `TestSecondRestartKeepsTimeOfRestoredStay`.
