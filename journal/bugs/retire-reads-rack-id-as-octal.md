# retire_reads_rack_id_as_octal

- **Promise:** O6, O7, L17.
- **Trigger:** The inventory pads rack IDs: `008`, `009`, `010`. Rack 8 dies. `evpn retire racks-8 -i inventory.yaml`.
- **Expected:** Only rack 8 is removed.
- **Got:** Exit 0, "Retired racks-8, rack 8". The working rack 10 and its process are also deleted from the inventory, and its switches drop its links. By the code, a rack with addresses keeps its links, but is still deleted from the file.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. IDs without padding.
- **Cause:** internal/ops/deploy/remove.go:41 decodes `id` with the YAML library, which reads `010` as octal 8. The inventory loader reads 10.
- **Suggested fix:** Use the loader's integer parser, or delete by index of the parsed inventory. Before saving, verify that exactly the requested entries are gone.
- **Same mistake:** Untested: `findValue` in the same file ignores merge keys.

## Fix

The editor was a second parser with other rules. It now uses the loader's integers, merge keys and choice of document. More important, `Inventory.Remove` compares the parsed result with the parsed
source minus the targets, and refuses any other difference. `Save` refuses a file that was edited since it was read. It costs nothing. `TestRemoveKeepsEntriesThatShareAMapping` and `TestSaveKeepsConcurrentEdit` cover the rest.

Found by an independent tester (a model). `test/bugs/operator/retire_reads_rack_id_as_octal.py` shows it.
