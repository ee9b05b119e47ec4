# Withdrawals disclose other tenants' addresses to a filtered speaker

- **Found by:** an independent tester (a model).
- **Promise:** X4; `filters` in the threat model of docs/security.md.
- **How it shows:** A route's target changes from 65000:200 to 65000:201. Each speaker whose filter is 65000:100 gets a withdrawal with its RD, MAC and IP, and so does one that connects later. No route is installed.
- **Cause:** `publishRoute` in `internal/rib/table.go` sets `hasLostReceivers` for the life of the route, also if the best path's source changes. `chooseAction` in `feed.go` then withdraws it from every peer that may not get it, whatever its configured filter.
- **Release:** 0e3c786 has it too.

Test: `test/bugs/connectors/withdrawal_bypasses_filter.py`.
