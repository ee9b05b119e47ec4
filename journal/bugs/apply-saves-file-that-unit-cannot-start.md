# `config apply` saves a file with which the node cannot start

- **Promise:** O19, O23.
- **Priority:** 1.
- **Trigger:** The inventory renames a switch that runs under its rendered unit. `config apply -i` saves the file, and asks for a restart. The switch then crashes.
- **Got:** systemd starts it about four times a second, and it exits 2 each time. It no longer answers, so a reverted inventory cannot reach it. Before the crash, `evpn restart` refuses with `write to /run/evpn: permission denied`, and the file stays.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. The inventory changes `bfd_interval`, which needs a restart too.
- **Cause:** `reloader.installContent` (internal/daemon/reload.go) does not call `resources.checkAvailable`; only the check before `evpn restart` does. The new `admin` is outside the unit's `RuntimeDirectory`. By the code, a changed `state_directory` or `runtime_directory`, or `vxlan: true` without the address, has the same effect.

## Fix

A saved file is a restart at an unknown time, so `reloader.checkUnattendedStart` now makes the checks of `evpn restart` before it saves: the node binds each new endpoint,
and tests each new directory, inside its own unit. That covers `runtime_directory`, `state_directory` and `vxlan` too. The comparison makes the same check, so no node changes.
A fault that the running settings have as well blocks nothing.

Cost: under systemd a node is renamed by installing its new file and unit, which it needed anyway. Test: `TestFileForNextStartNeedsItsResourcesAndStore`.

Found by a tester (a model). `test/bugs/operator/apply_saves_file_that_unit_cannot_start.py` shows it.
