# The page and the metrics count a link that exists only in the inventory as up

- **Promise:** O34, O33.
- **Trigger:** Both switches of a rack die. The operator gives the rack a third switch in the inventory, as docs/incidents.md says to do before `retire`. That edit is not applied: `config apply` refuses it because of the dead switches.
- **Expected:** The rack stays `down`. Its process reports `rack_unattached`.
- **Got:** The rack is `degraded`, with `leaf-3 up`. `evpn_racks{state="down"}` no longer counts it, so the alert for a rack that is down ends.
- **Runs:** 4 of 4. 0e3c786 has it too.
- **Control:** passes 2 of 2, without the edit.
- **Cause:** `getLinkState` (internal/ops/web/racks.go) returns `up` for any switch that answers without a reason for that rack. It ignores the `down` of `listConfiguredLinks`. From the code, a new rack that is not applied yet is shown as `up` too.

Found by an independent tester (a model). `test/bugs/operator/page_shows_missing_link_as_up.py` shows it.

## Fix

A switch reports no reason for a link that it does not have. So unless a current attachment confirms that a link works, the observation asks the switch for its
BFD sessions, and a link without one is down. That also covers a link that was removed from the switch. `web.TestLinkThatSwitchLacksIsDown` shows it too.

**Cost:** one more request per observation to each switch with such a link, or that no reflector hears.
