# `restart` stops a switch whose saved file has `vxlan: true` without the address

- **Promise:** O15, O21 (`config validate` checks a file as a start would).
- **Trigger:** The inventory gives a switch `vxlan: true`, and its router ID is not yet an address of its machine. `config apply -i` saves the file and asks for `evpn restart`, which is then run.
- **Expected:** The apply, the validation or the restart refuses, and the switch keeps running.
- **Got:** `config validate` exits 0. The switch exits 2 with `vxlan needs router_id as an address of this host`. `config apply -i` cannot undo the edit, because the node no longer answers.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The machine has the address.
- **Cause:** internal/daemon/files.go:13 checks only certificates and keys. The bind is first tried in `RunSwitch` (internal/daemon/switch.go:27), after the old process is gone.
- **Suggested fix:** Before a restart, test each socket and directory that the running process does not already hold.
- **Same mistake:** restart-kills-renamed-reflector, which concerns the store. By the code: a changed `listen` or `admin_listen`, an unwritable `data_dir` or socket directory, and an invalid `FILE.drain`.

## Fix

Before it executes its binary, a node binds each socket of the saved file that it does not hold, and checks that each new directory is writable. `config validate` does not, because it may run on another machine, or beside the node. `--exec` has no check. `config validate` now reads `FILE.drain` (`TestCheckFilesRefusesInvalidDrainFile`). It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/restart_kills_switch_without_vxlan_address.py` shows it.
