# libvirt cannot migrate a guest out of a rack whose switches have failed

Found by a tester (a model).

- **Promise:** A14.
- **Trigger:** Both switches of the source's rack are killed. Both rack processes run. `virsh migrate --live` follows 5 s later.
- **Got:** The destination's hook fails the migration, so the guest stays disconnected. The documents have this limit only for a stopped rack process.
- **Runs:** each run fails. `--control` passes.
- **Cause:** `attacher.copySourceSettings` needs the source's answer through the fabric, and the hook has no way to do without it.
- **0.4:** passes with its own hook, so this is a regression.

Not fixed.

The test is `test/bugs/clients/libvirt_cannot_evacuate_rack_without_links.py`.
