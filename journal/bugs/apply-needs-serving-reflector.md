# apply_needs_serving_reflector

- **Promise:** O8; incidents.md, "Add replacements".
- **Trigger:** Every reflector is dead. One replacement with a new router ID is added, rendered and started. Then `config apply -i`.
- **Expected:** The switches connect to it, and restore the table.
- **Got:** Exit 2, "no reflector is serving". The replacement serves only after a switch connects, and no switch learns of it without the apply. Also seen once with two dead reflectors and one replacement. Two replacements work.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. A second reflector survives.
- **Cause:** internal/ops/operator/apply.go:235: `checkRemovals` needs a serving reflector before any change.
- **Suggested fix:** Run the add phase first, or take the attachments from the switches if no reflector serves.
- **Same mistake:** It turns skipped_reflector_blocks_every_recovery into a deadlock. `retire` and `restart` of switches have the same condition.

## Fix

The checks of a rollout no longer need a reflector: without one, they ask the switches and rack processes. Its waits then accept a session, since none can synchronize before a later step.
The add phase is now saved, so a node that restarts keeps what others rely on; see [reflector-crash-during-apply-blocks-recovery](reflector-crash-during-apply-blocks-recovery.md).

`retire` works without a serving reflector too. It first applies the inventory without the dead reflectors and switches, waits for the recovery, and then checks and retires as usual (`retire_while_nothing_serves.py`).
`restart` of a switch still refuses, because the new process would get no table.

Cost: one more file write per node. Without a reflector a link is removed without a drain, and not at all from a rack with addresses.

Found by an independent tester (a model). `test/bugs/recovery/apply_needs_serving_reflector.py` shows it.
