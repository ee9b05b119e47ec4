# `deploy render` deletes an operator's edited copy of a rendered file

- **Promise:** O22 ("touches no file that it did not write").
- **Trigger:** A node with other `limits` needs a hand-written file. Copy `rendered/ADDRESS/leaf-1.yaml` to `leaf-1-with-limits.yaml` in the same directory, edit it, and render again.
- **Expected:** The copy stays.
- **Got:** The command removes the copy, and exits 0.
- **Runs:** 3 of 3. 0e3c786 has it too.
- **Control:** passes 2 of 2. The copy lacks the first line, `# Generated by ...`.
- **Cause:** `readGeneratedFiles` (internal/ops/deploy/render.go) takes any file with that line for its own.

Found by an independent tester (a model). `test/bugs/operator/render_removes_hand_written_file.py` shows it.

## Fix

Each rendered file has the path of its node's admin socket, which contains the node's name. A file is removed only if that agrees with its own name. A name in the header would have changed every installed file.
`TestRenderChangesOnlyAffectedAndGeneratedFiles` shows it too.
