# A crash makes a `durable` migrated VM inactive again, and its address times out

- **Promise:** B4, H10, H12.
- **Trigger:** A prepared VM is activated by RARP while 10 other `--interface` VMs of the process are being detached. `vm wait` returns `durable`. The rack process gets SIGKILL 50 ms later, and restarts.
- **Expected:** The VM is active after the restart.
- **Got:** It is `inactive`. The idle guest gets 0 of 80 pings, and its acknowledged address is withdrawn after `address_timeout`. Only a frame from the guest or `vm activate` would repair it.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** No concurrent detach. Passes 3 of 3.
- **Cause:** An activation by RARP is saved asynchronously, and the save waits for `service.mutex` (internal/daemon/vmfiles.go:116). Each detach holds that for about 50 ms. `waitForVM` does not wait for the save.
- **Suggested fix:** Save the VM before `wait` or `list` reports `durable`. Or activate a restored inactive port when its switches have the address in this rack.
- **Other places:** By reading: RARP that the guest sends while the process is down is lost too, but `wait` then reports `inactive`.

## Fix

Found by an independent tester (a model).

The file followed the change. Now each operation writes the file of its result first, and then changes the rack (`saveAndApply`). For an activation by RARP, the port's frames wait
until the file is written (`handleFrame`). The event loop writes no file, because a slow disk would then fail the rack's links. Changes that the fabric causes, such as a supersession,
are saved at once in the background, and before `wait` or `list` reports them.

Cost: one file write before an activation. An attach, an activation by the API and the detach of a managed VM fail, and change nothing, if the file cannot be written.

Tests: `test/bugs/lifecycle/crash_forgets_durable_activation.py`, `TestEveryOperationInEveryVMState`, `TestOperationThatCannotBeSavedChangesNothing`.
