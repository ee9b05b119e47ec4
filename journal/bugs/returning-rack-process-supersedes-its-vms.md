# A rack that returns from a spare process supersedes its own configured VMs

Found by an independent tester (a model). `test/bugs/lifecycle/returning_rack_process_supersedes_its_vms.py` shows it.

- **Promise:** B4, H12. `superseded` means that another rack has taken the address.
- **Trigger:** a rack process with a managed VM in `vms` stops. A spare process with another `admin`, as on another machine, hosts the same rack for a while. Then the first process starts again.
- **Expected:** the VM is `durable`.
- **Got:** it is `superseded`, although it has never left the rack, and its address ages out.
- **Runs:** 3 of 3. **Control** (no spare): passes. 0e3c786 and 6e0661d pass.
- **Cause:** the spare numbers a new stay by its clock. `restoreStays` gives the first process the older number from `configured.stays`. `handleRejection` takes any higher number for another stay, also in the same rack, and supersedes a restored VM.
- **Fix:** a configured VM adopts a higher number of its own rack.
