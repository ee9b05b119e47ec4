# `retire` deletes the comments below a retired entry

- **Promise:** O6.
- **Priority:** 3.
- **Trigger:** A spare switch is commented out below the last switch of the inventory. That last switch is retired.
- **Got:** The command exits 0, and the file has lost the comment.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. The comment is above another switch.
- **Cause:** `treeEditor.deleteElements` (internal/ops/deploy/remove.go) passes on only the `HeadComment` of a deleted entry, and only to a later entry.

## Fix

Every comment with a line of its own in, above or below a deleted entry now passes to the next entry, or below the list. That also holds when the list loses its key.
Only a comment at the end of a deleted line goes with it. `TestRemoveKeepsEveryCommentLine` inserts a comment above each line in turn, for five removals.

Found by a tester (a model). `test/bugs/operator/retire_deletes_comments.py` shows it.
