# An inventory that PyYAML has written is refused after a retirement

- **Promise:** docs/incidents.md: a program that writes the inventory copies `retired_racks`.
- **Trigger:** PyYAML loads and writes an inventory with an entry of `retired_racks`. Its `time` becomes `2027-01-10 18:00:00+00:00`, a valid YAML timestamp.
- **Got:** The inventory is refused, with the layout string of Go's `time` package as the cause. New in 0.5.
- **Cause:** `config.RetiredRack.Time` is decoded only as RFC 3339 with `T`.
- **Fix:** `config.Decode` reads every form of a YAML timestamp, quoted or not, and its error has an example. The YAML library's own decoder was not used: its layouts lack a zone after a space.

Found by a tester (a model). Tests: `test/bugs/operator/inventory_refuses_yaml_timestamp.py`, `TestDecodeAcceptsEveryYAMLTimestamp`.
