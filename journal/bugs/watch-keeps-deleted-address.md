# A watcher keeps a deleted address while a reflector is absent

Found by a tester (a model).

- **Symptom:** After a stall past `tombstone_retention` and a failover, no withdrawal was printed until the first reflector returned.
- **Cause:** The client ignored the watermark of a reflector with an incomplete mesh, although that had been reached with a complete one.
- **Fix:** The reflector decides: it sends the watermark if its mesh is complete or its table is verified beyond the watermark, and the client uses what it gets. A table that only adopted a watermark, as after the loss of its disk, sends none.
- **Tests:** `test/bugs/clients/watch_keeps_deleted_address.py`.
