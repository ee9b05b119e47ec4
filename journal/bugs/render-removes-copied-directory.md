# `deploy render` deletes the files in an operator's copy of a machine's directory

- **Promise:** O22 ("touches no file that it did not write").
- **Trigger:** `cp -r rendered/127.0.11.1 rendered/127.0.11.1-with-limits`, edit the copy, and render again.
- **Expected:** The copy stays.
- **Got:** The command removes the edited file and the unit, and exits 0.
- **Runs:** 3 of 3. 0e3c786 has it too.
- **Control:** passes 2 of 2. The copy is named `with-limits`.
- **Cause:** `readGeneratedFiles` (internal/ops/deploy/render.go) matches directories by `*.*.*.*`, and `hasOwnName` of 920da48 checks only the file's name.

## Fix

`render` removes a file only from the directory that the node's `listen` names. Go test: `TestRenderChangesOnlyAffectedAndGeneratedFiles`.

Found by an independent tester (a model). `test/bugs/operator/render_removes_copied_directory.py` shows it.
