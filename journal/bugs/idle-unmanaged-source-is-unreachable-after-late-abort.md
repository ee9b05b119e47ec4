# An idle unmanaged guest is unreachable after a late abort

Found by a tester (a model).

- **Symptom:** Its source resumed without a call, and stayed `superseded`.
- **Cause:** A superseded port was probed only at a vacancy, which the detach of an unmanaged VM does not make.
- **Fix:** Such a port is probed once a second. An idle duplicate now takes its address again, within the switches' backoff, as one that sends did.
- **Tests:** `test/bugs/lifecycle/idle_unmanaged_source_is_unreachable_after_late_abort.py`.
