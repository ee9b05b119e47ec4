# A name selects a deleted VM

Found by a tester (a model).

- **Symptom:** `vm migrate --name` revived a deleted VM, or failed, instead of moving the running one with that name.
- **Cause:** An offer never ended without its caller, and the command preferred it to a hosted VM.
- **Fix:** [The source owns an open migration](../open-migrations.md), and ends it. A name selects a hosted VM first.
- **Tests:** `test/bugs/clients/stale_offer_hides_named_vm.py`.
