# `retire` leaves a switch with explicit `reflectors` on one reflector

- **Promise:** O6; docs/incidents.md:32, "its switches get another".
- **Trigger:** Three reflectors. leaf-1 has `reflectors: [rr-1, rr-2]`. rr-1 is killed and retired.
- **Expected:** leaf-1 gets rr-3, or the command refuses.
- **Got:** Exit 0, and leaf-1 has only rr-2.
- **Runs:** 3 of 3 at 0e3c786.
- **Control:** No explicit list. Passes 2 of 2.
- **Cause:** internal/ops/deploy/remove.go:36 only deletes the name.
- **Suggested fix:** Append a replacement, or refuse and name the switch.
- **Other places:** None found.

## Fix

An explicit list that loses a reflector is filled up to its earlier length, first from the default choice. A list that becomes empty means the default choice, as before. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/retire_gives_no_replacement_reflector.py` shows it.
