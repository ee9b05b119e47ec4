# `evpn web --admin` forgets a rack process that has stopped

- **Promise:** O33, O34; docs/operations.md: a node that has left the list stays for as long as another still expects it.
- **Priority:** 3.
- **Trigger:** `evpn web --admin DIRECTORY` runs, and a rack process exits on SIGTERM.
- **Got:** Its `evpn_up` series ends instead of becoming 0, so `EVPNNodeDown` cannot fire, and the page omits the process. Its rack is still shown as down.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. A switch stops in the same way.
- **Cause:** `Members.applyAnswers` (internal/ops/web/members.go) keeps an unlisted node only if a reason names its router ID. A rack process has none.

## Fix

Without an inventory, each observation asks the rack processes for their links. An unlisted one stays while a switch reports a link to one of its racks as down, and no listed process has that rack.

Cost: one more request per rack process and observation. Test: `TestStoppedRackProcessIsDownAndItsSwitchIsUp`.

Found by a tester (a model). `test/bugs/operator/web_forgets_stopped_rack_process.py` shows it.
