# A restart after a rename of a rack process drops all its VMs

- **Promise:** H12, O13, O20.
- **Trigger:** No fault. The inventory renames a rack process. `config apply -i` saves the file and asks for `evpn restart`, which is then run.
- **Expected:** The VMs are attached again, or one of the commands refuses.
- **Got:** `restart` exits 0 and the process is settled. It hosts no VM, and its guests have no network until each is attached again. A changed `runtime_directory` and `restart --all` did this to every VM of the fabric (1 of 1).
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. Another setting that needs a restart changes.
- **Cause:** The VM files are in `ADMIN_SOCKET.vms` (internal/daemon/vmfiles.go:36), and the rendered socket path contains `runtime_directory` and the name (internal/ops/deploy/nodes.go:24). The new process finds no directory, which `restoreVMs` takes for no VMs. `restart` does not compare the VM counts.
- **Suggested fix:** Refuse to install or restart with another `admin` while VMs are attached, or move the files before the restart.
- **Same mistake:** A hand-edited `admin`. By the code, the old files stay, so undoing the rename attaches VMs that were deleted meanwhile. `FILE.drain` depends on the name too, once the new unit is installed.

## Fix

While a rack process has VM files, it refuses to install a file with another `admin`, and to restart with one. Cost: it must be empty to be renamed. A start by other means from a file that was edited by hand still does not find the VMs.
Since 0.4 [the store](../vm-store.md) does not depend on `admin`.

Found by an independent tester (a model). `test/bugs/operator/restart_with_new_admin_path_drops_vms.py` shows it.
