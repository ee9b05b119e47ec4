# A repeated attach with `incoming` is refused once the source is detached

Found by a tester (a model).

- **Promise:** H4.
- **Trigger:** An attach with `incoming` is repeated after the source has withdrawn the address, and before the guest's first frame.
- **Got:** It fails with "the rack already hosts the VM, with other settings".
- **Runs:** each run fails. `--control` passes.
- **Cause:** `attacher.attachVM` reads the settings again, gets none, and compares those of the request with the port's.
- **0.4:** has no `incoming`.

Not fixed.

The test is `test/bugs/clients/repeated_incoming_attach_fails.py`.
