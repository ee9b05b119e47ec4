# Withdrawals disclose other tenants' addresses to a filtered speaker

- **Found by:** an independent tester (a model).
- **Promise:** X4; `filters` in the threat model of docs/security.md.
- **How it shows:** A route's target changes from 65000:200 to 65000:201. Each speaker whose filter is 65000:100 gets a withdrawal with its RD, MAC and IP, and so does one that connects later. No route is installed.
- **Cause:** `publishRoute` in `internal/interop/rib/table.go` sets `hasLostReceivers` for the life of the route, also if the best path's source changes. `chooseAction` in `feed.go` then withdraws it from every peer that may not get it, whatever its configured filter.
- **Release:** 0e3c786 has it too.
- **Fix:** a speaker with `filters` gets such a withdrawal only if its filter accepts the route's current targets or a former one (`mayDisclose`). A route keeps only those former targets that a connected speaker's filter had at the change.
- **Cost:** a map entry per such route, and a pass over the peers when a route loses a target or changes its source.

Tests: `test/bugs/gateway/withdrawal_bypasses_filter.py`, `TestWithdrawalReachesOnlyFiltersThatAcceptedTheRoute`.
