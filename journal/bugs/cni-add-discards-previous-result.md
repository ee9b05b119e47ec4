# CNI ADD discards the previous result

Found by a tester (a model).

- **Symptom:** An earlier plug-in's interfaces and IPs were missing from the result.
- **Cause:** `prevResult` was never read.
- **Fix:** The plug-in appends to it.
- **Tests:** `test/bugs/clients/cni_add_discards_previous_result.py`.
