# A sticky LLGR_STALE route keeps a live VM out

- **Promise:** X2; docs/third-party-switches.md, Moves ("A route with LLGR_STALE loses to any live one").
- **Trigger:** a speaker with long-lived graceful restart fails, and its sticky route becomes stale. A VM with that MAC starts in rack 1.
- **Expected:** the VM is learned.
- **Got:** switch-1 points to the dead VTEP for all 8 s observed; by the code, until the stale time (1 hour) ends. The documents also say that a sticky address does not move while a third party advertises it, so this may be a matter of wording.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (the route is not sticky): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2.
- **Cause (from the code):** `writeAddress` (internal/interop/gateway/import.go) keeps the sticky value in the record of a stale path. Staleness counts only between third-party paths.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/stale_sticky_route_refuses_vm.py` shows it.

A host's expired path is imported without the sticky flag, so a live VM can take the MAC.
