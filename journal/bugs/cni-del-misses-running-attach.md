# A detach by name misses an attach in progress

Found by a tester (a model).

- **Symptom:** CNI DEL succeeded while a killed ADD's attach waited for the disk. The attach then completed.
- **Cause:** A name was indexed only after the commit, and had no lock.
- **Fix:** An attach and a detach with a name first take that name's lock.
- **Tests:** `test/bugs/clients/cni_del_misses_running_attach.py`.
