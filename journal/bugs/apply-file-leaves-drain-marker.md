# `config apply NODE FILE -i` leaves a marker that ends a later drain

Found by an independent tester (a model). `test/bugs/operator/apply_file_leaves_drain_marker.py` shows it.

- **Promise:** O12.
- **Trigger:** `config apply leaf-1 FILE -i` removes a link of a switch of 0e3c786, and a second one adds it again. An operator drains that link with `--admin`, and `config apply -i` runs. No command is killed.
- **Expected:** the drain stays.
- **Got:** it ends without a message.
- **Runs:** 2 of 2 fail. `--control`, without the removal, passes.
- **Cause, from the code:** `ApplyFile` (internal/ops/operator/apply_file.go) removes the `.drain` file of its drain only if the file is not applied.
- **Earlier builds, 1 run each:** 9e7446b passes, so this is a regression of [that fix](concurrent-applies-remove-both-links.md). The command of 0e3c786 was not run.

## Fix

An applied file removes the markers of its drains. Test: the script.
