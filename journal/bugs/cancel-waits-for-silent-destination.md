# `Migration.Cancel` never reaches the source behind a silent destination

Found by a tester (a model).

- **Symptom:** Each repetition spent its deadline on the detach, and the source stayed `superseded`.
- **Cause:** Both calls shared one context.
- **Fix:** The detach gets at most half of the remaining time.
- **Tests:** `test/bugs/lifecycle/cancel_waits_for_silent_destination.py`.
