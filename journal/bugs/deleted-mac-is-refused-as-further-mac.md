# A deleted managed VM's MAC cannot be used as a further MAC in its rack

- **Promise:** H15.
- **Trigger:** A managed VM is detached. 2 s later, another guest of the same rack is attached with that MAC in `--macs`, and sends from it.
- **Expected:** The MAC is learned, and its frames pass.
- **Got:** 0 of 20 frames arrive in 5 s, and the MAC has no route. The attach reports no error.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The deleted VM was in another rack. Passes 3 of 3.
- **Cause:** `claimFloatingMAC` (internal/rack/floating.go:24-29) tests `vms.byKey`, which includes retained deletions. By the code those stay at least 5 minutes, and then until the next deletion or link transition (internal/rack/deletions.go:32, lag.go:268).
- **Suggested fix:** Use `findHosted`, and release the deleted slot as `insertVM` does.
- **Other places:** `announceFloatingMACs` (internal/rack/floating.go:80).

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/deleted_mac_is_refused_as_further_mac.py` shows it.

A rack now keeps its deletions in an index of their own (`vmTable.deletedByKey`), so `claimFloatingMAC` and `announceFloatingMACs` see only hosted VMs. The script shows the fix.
