# A killed and repeated `config apply NODE FILE -i` leaves a marker that ends a later drain

Found by an independent tester (a model). `test/bugs/operator/repeated_apply_file_leaves_drain_marker.py` shows it.

- **Promise:** O12.
- **Trigger:** the command removes a link of a switch of 0e3c786. It is killed during its drain, and repeated as docs/operations.md advises. The link is added again, an operator drains it with `--admin`, and `config apply -i` runs.
- **Expected:** the drain stays.
- **Got:** the drain ends without a message.
- **Runs:** 2 of 2 fail. `--control`, without the killed command, passes.
- **Cause, from the code:** `ApplyFile` (internal/ops/operator/apply_file.go) removes only the markers of `drainedRacks`, which omits a link that was drained already. This is a remainder of [that bug](apply-file-leaves-drain-marker.md).
- **Earlier builds, 1 run each:** the command of 0e3c786 does not drain the link, so the trigger does not exist there.

## Fix

`ApplyFile` removes the marker of each working link that it has removed, whoever drained it. Test: the script.
