# An aborted migration leaves a VM active in two racks

Found by a tester (a model).

- **Symptom:** The destination crashed in its attach and restarted, and the command was killed after its abort. The address alternated between both racks.
- **Cause:** A version without a revision gets acks without the winner's. The restored destination could then not tell the abort from a duplicate, assumed a duplicate, and competed. Only a number within 50 ms of the clock has no revision, which made this look like a race.
- **Fix:** Such a VM first announces itself 1 ns higher, so that the next ack has the winner's revision, and then yields to the abort as any other does. That costs one more announcement in a conflict.
- **Tests:** `test/bugs/clients/killed_migrate_leaves_vm_in_two_racks.py`.
