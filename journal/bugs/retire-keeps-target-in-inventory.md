# `retire` does not edit an inventory with a quoted rack ID or an empty first document

- **Promise:** O6, L17.
- **Trigger:** Two inventories that every other command reads correctly. One has `id: "3"`, and gets `retire --rack 3`. The other starts with `---`, a comment and `---`, and gets `retire leaf-1`.
- **Expected:** The entry is deleted, and the result is applied.
- **Got:** It prints `Retired`, and removes the records. The file and every node's configuration keep the target. It exits 1 with `skipped leaf-1: no answer`.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. A plain ID, and one `---`.
- **Cause:** internal/ops/deploy/remove.go:28 parses the file again with the library's rules: only the first document, and `Decode` (line 41) rejects a quoted integer. `hasChanged == false` is then taken for a target that is not listed.
- **Suggested fix:** Select the YAML nodes with the rules of internal/config, and check that the remaining inventory lacks exactly the targets.
- **Same mistake:** retire-reads-rack-id-as-octal and retire-ignores-merge-keys. Seen once: the comment above a deleted entry is lost if the next entry has its own.

## Fix

See [retire-reads-rack-id-as-octal](retire-reads-rack-id-as-octal.md). The comment above a deleted entry now stays (`TestRemoveKeepsCommentAboveDeletedEntry`).

Found by an independent tester (a model). `test/bugs/operator/retire_keeps_target_in_inventory.py` shows it.
