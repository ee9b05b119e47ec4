# A rendered unit hides a `state_directory` below `/home`

- **Promise:** O23.
- **Priority:** 3.
- **Trigger:** The inventory has `state_directory: /home/evpn`, which exists and belongs to the user `evpn`.
- **Got:** `deploy render` exits 0. Under systemd 252 the reflectors exit 2 at every start.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. `state_directory: /srv/evpn`.
- **Cause:** `unitFormat` (internal/ops/deploy/unit.go) always has `ProtectHome=yes`, which `ReadWritePaths` does not override, and `requireSettings` accepts such a path. By the code, so does a `binary` in `~/go/bin`, where `go install` puts it.

## Fix

A unit has `ProtectHome=read-only` if the binary, a directory or a key file is below `/home`, `/root` or `/run/user`. `ReadWritePaths` overrides that.
Other units are unchanged. A symbolic link into a home directory stays hidden: `deploy render` does not run on the node's machine. Test: `TestUnitHidesHomeDirectoriesUnlessItNeedsOne`.

Found by a tester (a model). `test/bugs/operator/unit_hides_state_directory_in_home.py` shows it.
