# A restored guest's first frame makes it `pending` again

- **Promise:** H12.
- **How it showed:** Seed 704406 of `TestLifecycleModel`. An unmanaged VM that had been `durable` for 13 s since a restart of its rack process was `pending` for one acknowledgement. It was not shown on real processes.
- **Cause:** The first frame after a restart announced the VM anew, although the switches had confirmed its stay.

## Fix

Found by a developer (a model), in 1 of 10,000 fresh seeds. That frame announces only a VM that is not accepted.

Test: `TestRestoredGuestStaysDurableAtItsFirstFrame`.
