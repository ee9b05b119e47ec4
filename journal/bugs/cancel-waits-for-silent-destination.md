# `Migration.Cancel` never reaches the source if the destination does not answer

Found by a tester (a model).

**Promise:** A10, H7: `Cancel` gives the address back to the source, also if the destination has failed.

**Trigger:** a migration is aborted after the guest's RARP, and the source's guest is idle. Calls to the destination's admin API get no answer, as behind a hung proxy or a cut path.

**How it showed:** three calls of `Cancel`, of 5 s each, all fail with `/v1/vm/activate: context deadline exceeded` for the working source. The source stays `superseded`, and answers 0 of 10 pings.
4 of 4 runs; the control, in which connections are refused, passes. A frame of the guest would end the outage.

**Cause:** `Cancel` (client/migration.go) passes one context to both calls. The detach at the destination uses up its deadline, so the activation is never sent. `Move` gives each step its own timeout.

**Not fixed.**

**Test:** `test/bugs/lifecycle/cancel_waits_for_silent_destination.py`.
