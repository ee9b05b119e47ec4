# CNI STATUS succeeds while every ADD fails

Found by a tester (a model).

- **Symptom:** Without a reflector, STATUS succeeded, and each ADD timed out.
- **Cause:** It asked only whether the rack process serves.
- **Fix:** `/v1/links` reports `lacks_reflector`, and STATUS fails with code 50 unless some link has one. A standby link alone would have been the wrong test, since a drained switch still accepts addresses.
- **Tests:** `test/bugs/clients/cni_status_is_ready_without_reflectors.py`.
