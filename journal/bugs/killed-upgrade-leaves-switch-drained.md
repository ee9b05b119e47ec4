# After SIGKILL of the upgrade, the next `restart` keeps its drain

- **Promise:** "after SIGKILL the next `restart` of those nodes" ends the drains (docs/operations.md: Rolling restart or upgrade).
- **Trigger:** `restart --all` gets SIGKILL while it has drained a switch of 0e3c786. It is run again.
- **Expected:** The second run ends the drain and completes the upgrade.
- **Got:** It warns of "an earlier drain", and exits 1. leaf-1 stays drained, its sibling is skipped for the last active link, and every rack process is held back. `evpn undrain` and a third run repair it.
- **Runs:** 3 of 3. 0e3c786 has no temporary drains.
- **Control:** passes 2 of 2. Every node starts with the new binary.
- **Cause:** `requestDrain` (internal/ops/operator/drain.go) omits `temporary` for an old node, so the drain looks like an operator's, also after that node's upgrade.

## Fix

Before it drains an old node, the command creates the empty file `INVENTORY.NODE.RACK.drain`. The next command takes a drain with such a file for temporary. Any `drain` or `undrain` removes the file.

**Not covered:** a command without an inventory, or with one in a read-only directory. Go test: `TestTemporaryDrainOfOutdatedNodeIsEnded`.

Found by an independent tester (a model). `test/bugs/operator/killed_upgrade_leaves_switch_drained.py` shows it.

The expected failure `test/bugs/operator/killed_upgrade_by_socket_leaves_switch_drained.py` shows what remains.
