# A rack whose switches are all cut off from the reflectors gets no third-party traffic

Found by an independent tester (a model). `test/bugs/gateway/cut_off_rack_loses_third_party_traffic.py` shows it.

- **Promise:** B5 and C27 (a cut-off switch keeps forwarding), with X9. The Routes table of docs/third-party-switches.md implies the loss ("and a reflector hears it"). Its Failures table and the README do not state it.
- **Trigger:** every switch with a working link to a rack loses its reflectors. Links and tunnels have no fault. One cut-off switch and a failed link of its sibling suffice (one run).
- **Expected:** FRR's frames arrive, as those of the fabric's other racks do.
- **Got:** all unicast and broadcasts from FRR are lost until the heal: 2.8 to 2.9 s of a 3 s fault. A flow from another rack loses nothing.
- **Runs:** 2 of 2, and 15 of 15 in exploration. **Control** (one switch is cut off): no loss, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2.
- **Cause:** `classifyAttachments` (internal/interop/gateway/export.go) drops unreachable switches, so the rack's last type 1 and type 3 routes are withdrawn. Our own switches use such a switch as a last resort.

## Duplicates

At the start of 3 of 12 such faults, one datagram of a unicast flow of about 1,600 a second arrived twice. No broadcast did. A capture on FRR's uplink shows one VXLAN copy to each switch.
`ip monitor` shows the order: the next hop group and the VXLAN device's entry for the MAC are deleted first, and the flood list some tens of microseconds later. The bridge keeps its own entry, so `flood off` does not apply, and the VXLAN device floods in between.
One run in which both links of a rack flapped had one duplicate too. No promise covers these.

## Fix

A gateway sends path requests to such a rack through a switch that it hears, and exports the links that answer (internal/interop/gateway/cutoff.go). The datagrams are the existing ones, so no format changes.
The routes are still withdrawn at the detection, and return a round trip later. The script's flow loses 0 or 1 of 1,100 datagrams instead of 557.

**Cost:** 10 requests a second and gateway for each dead or cut-off rack with exported addresses, and at most 2,560. Beyond 256 cut-off racks, or without an upgraded switch that reaches both sides, the loss remains.

**Failed attempt:** to keep the routes of a rack's unreachable switches without evidence. The routes of dead switches then stay too, which breaks B2 and X9:
`TestTwoGatewaysConvergeToModel` failed after 8 seeds, and `TestThirdPartyRouteAgainstOwnRack` showed a dead rack winning a tie.

Go tests: `TestCutOffRackIsExportedWhileItsSwitchesAnswer`, `TestDeadRacksDoNotStarvePathRequests`, `TestPathRequestOfGatewayIsRelayed`.

The expected failure `test/bugs/gateway/only_cut_off_switches_lose_third_party_traffic.py` shows what remains.
