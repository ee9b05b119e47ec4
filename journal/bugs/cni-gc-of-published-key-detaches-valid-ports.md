# CNI GC detaches the ports that the runtime lists

Found by a tester (a model).

- **Symptom:** A runtime without libcni lost every container's interface.
- **Cause:** The plug-in read only `cni.dev/valid-attachments`, and the published specification has `cni.dev/attachments`.
- **Fix:** It keeps the ports of both lists.
- **Tests:** `test/bugs/clients/cni_gc_of_published_key_detaches_valid_ports.py`.
