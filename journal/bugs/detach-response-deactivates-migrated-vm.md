# The response of a detach makes the migrated VM inactive

- **Promise:** H13. A regression against 0e3c786.
- **How it showed:** The guest has sent RARP at the destination, so the source is `superseded`. The response of `detach` with `migration`, attached at the destination, leaves the VM `inactive` there.
- **Cause:** The response had `inactive` for every VM that was not active, and a higher `sequence`, so it replaced the running port.

## Fix

Found by an independent tester (a model); the script was written again from its report.

The response has `inactive` only for an `inactive` port, whose guest never ran there. No test had attached a response.

Tests: `test/bugs/lifecycle/detach_response_deactivates_migrated_vm.py`, `TestDetachResponseOfSupersededVMKeepsItActive`.
