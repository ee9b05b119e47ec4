# apply_needs_serving_reflector

- **Promise:** O8; incidents.md, "Add replacements".
- **Trigger:** Every reflector is dead. One replacement with a new router ID is added, rendered and started. Then `config apply -i`.
- **Expected:** The switches connect to it, and restore the table.
- **Got:** Exit 2, "no reflector is serving". The replacement serves only after a switch connects, and no switch learns of it without the apply. Also seen once with two dead reflectors and one replacement. Two replacements work.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. A second reflector survives.
- **Cause:** internal/operator/apply.go:235: `checkRemovals` needs a serving reflector before any change.
- **Suggested fix:** Run the add phase first, or take the attachments from the switches if no reflector serves.
- **Same mistake:** It turns skipped_reflector_blocks_every_recovery into a deadlock. `retire` and `restart` of switches have the same condition.

## Status

Found by an independent tester (a model). `test/bugs/operator/apply_needs_serving_reflector.py` shows it. Open.
