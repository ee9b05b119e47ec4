# A failed CNI ADD keeps its IP

Found by a tester (a model).

- **Symptom:** While the rack process was stopped, each ADD kept its allocation, until the range was exhausted.
- **Cause:** The cleanup skipped the IPAM after any error of the detach.
- **Fix:** The port ends with its veth ([settings-of-incoming-ports.md](../settings-of-incoming-ports.md)), so the cleanup releases the IP once that is deleted. ADD now takes 10 s to fail while the process is stopped.
- **Tests:** `test/bugs/clients/failed_cni_add_keeps_allocation.py`.
