# An upgrade fails a guest whose TAP device is in a bridge

**Trigger:** a rack process of 0e3c786 has a `tap` VM whose MAC is in another namespace, behind a bridge. The process is upgraded.

**Got:** the VM is `failed`.

**Cause:** the old file has no identity of the device, and the only accepted evidence was the VM's MAC in the device's namespace.

**Fix:** a device without an IP address also counts if Linux says that it has had carrier, so that some process has had it open. One that was created again has had none, and stays `failed`.
A bridge's forwarding table is no evidence, because it forgets an idle guest.

**Cost:** at this one restart, a device that was created again, attached to another VM and detached, passes for the device of a VM that had failed on its name. 0e3c786 checks nothing there.

Found by an independent tester (a model). `test/bugs/upgrade/upgrade_fails_bridged_tap_guest.py` and `TestUplinkIsRecoveredOnlyIfItHasBeenOpen` show it.
