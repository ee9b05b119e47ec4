# The file of a configured VM outlasts its rack's removal, and supersedes the VM at a later restart

Found by an independent tester (a model). `test/bugs/lifecycle/removed_rack_leaves_file_of_configured_vm.py` shows it.

- **Promise:** B4, H12.
- **Trigger:** a managed VM of `vms` gets its own file, by a canceled migration. One reload removes its rack from the process, and another adds it again. The VM is `durable`. Then the process restarts.
  An outage beyond `address_timeout` gives every managed VM of `vms` such a file too.
- **Expected:** the VM is `durable`.
- **Got:** it is `superseded`, and its address ages out.
- **Runs:** 3 of 3. **Control** (no canceled migration): passes. 0e3c786 and 6e0661d pass.
- **Cause:** `reconfigureHost` removes only the files of `attachments` and `detachments`, and this VM is in neither. The added rack numbers a new stay, which only `configured.stays` gets. The restart prefers the old file, whose number loses.
- **Fix:** a reload removes the files of a removed rack's configured VMs too.
