# `retire` fails on an inventory with a YAML merge key

- **Promise:** O6, L17.
- **Trigger:** Racks get `switches` through `<<: *row`. A dead switch of that list is retired.
- **Expected:** The switch is removed.
- **Got:** Exit 1: "the remaining inventory would be invalid ... no switch is named leaf-3". The inventory keeps the switch.
- **Runs:** 3 of 3 at 0e3c786.
- **Control:** No merge key. Passes 2 of 2.
- **Cause:** `findKey` and `findValue` (internal/ops/deploy/remove.go:118) do not follow `<<`.
- **Suggested fix:** Resolve merge keys in `findValue`.
- **Other places:** By reading: merged `reflectors` and `racks` lists.

## Fix

See [retire-reads-rack-id-as-octal](retire-reads-rack-id-as-octal.md).

Found by an independent tester (a model). `test/bugs/operator/retire_ignores_merge_keys.py` shows it.
