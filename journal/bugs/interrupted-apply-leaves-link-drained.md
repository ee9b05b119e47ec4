# interrupted_apply_leaves_link_drained

- **Promise:** O20, O21 (weak: the documents describe only repeating the same apply).
- **Trigger:** `config apply -i` moves a link, and gets SIGINT. The earlier inventory is applied again.
- **Expected:** Every link of the inventory is in service.
- **Got:** The apply exits 0 and `config diff` prints "No change", but the link stays drained. The rack has one active link, and `deploy ready --settled` fails until `undrain`.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The first apply runs to its end.
- **Cause:** internal/ops/operator/apply.go, `drainLink`, makes a saved operator's drain, and does not undo it after an error.
- **Suggested fix:** Undo it if the removal does not follow, as `restart` does.
- **Same mistake:** Any failure between `drainLink` and `finishNode`.

## Fix

After an error or a signal, the rollout ends the link drains that it has started. After SIGKILL the next rollout does; see [sighup-leaves-node-drained](sighup-leaves-node-drained.md).

Found by an independent tester (a model). `test/bugs/operator/interrupted_apply_leaves_link_drained.py` shows it.
