# refused_drain_ends_earlier_drain

- **Promise:** O12, O14.
- **Trigger:** A drained reflector is drained again while the other is down. Or `restart` runs while both reflectors are drained.
- **Expected:** The drain lasts until `undrain`.
- **Got:** The command exits 1, and has silently ended the earlier drain. Both triggers show it.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. No second command.
- **Cause:** internal/ops/operator/maintenance.go:113 undrains at its timeout, whatever the earlier state was.
- **Suggested fix:** Undo the drain only if this command has started it.
- **Same mistake:** `restart` keeps an earlier drain itself, but calls the same function.

## Fix

`Drain` reads the node's state first, and after a refusal undoes only a drain that it has started. Cost: one query.

Found by an independent tester (a model). `test/bugs/operator/refused_drain_ends_earlier_drain.py` shows it.
