# An inventory of 120,000 servers with aliases is refused

- **Promise:** O39; docs/servers.md: Large inventories.
- **Priority:** 3.
- **Trigger:** Of 120,000 servers, each 40 share their list of two switches through a YAML alias.
- **Got:** The command exits 2, where the document says that it takes about 4 s.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. Each server repeats the list.
- **Cause:** `maxAliasedValues` (internal/config/decode.go) is 262,144 for any size of file, and each such alias counts 3. So about 90,000 servers reach it.

## Fix

The bound is now 262,144 plus one value per two bytes of the file, which is what a file of that size can list without aliases. So the cost stays linear in the input.
Test: `TestBoundOnAliasesGrowsWithTheFile`.

Found by a tester (a model). `test/bugs/operator/large_inventory_with_aliases_is_refused.py` shows it.
