# The upgrade of a rack process with many prepared migrations fails with EOF

A lead of an independent tester (a model), which the fixer (a model) reproduced. `test/bugs/operator/upgrade_overloads_admin_socket.py` shows it.

- **Promise:** "VMs may move meanwhile" (docs/operations.md: Upgrading from 0e3c786).
- **Trigger:** `restart -i` upgrades a rack process with more than 512 prepared migrations. Both are descheduled for over 250 ms.
- **Got:** exit status 2 with `/v1/vm/prepare: EOF`, for 2 to 57 of 1,500 VMs (3 of 3 runs).
- **Cause:** `preserveDepartures` opened one connection per VM. At 512, the admin listener closes those that have made no progress for 250 ms.
- **Fix:** at most 256 calls at once. The script passes 3 of 3 runs. Go test: `TestUpgradeStaysBelowConnectionLimitOfRackProcess`.
- **Cost:** each further 256 migrations are prepared one round of calls later. A process with fewer than 4,096 descriptors has a lower limit, which the calls can still reach.
