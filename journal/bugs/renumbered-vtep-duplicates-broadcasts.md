# After a VTEP's rack ID changes, it gets every broadcast twice

**Promise:** B1; X15.

**Trigger:** change `gateway.vteps[].rack` from 900 to 901, and restart the two gateways one at a time.

**Expected:** the records of rack 900 are withdrawn, and a host behind FRR gets each broadcast once.

**Got:** 35 s later, 100 of 100 broadcasts arrive twice. The type 3 records of both racks are live. By the code, that lasts as long as any reflector hears the VTEP.

**Runs:** 4 of 4. **Control** (restarts without the change): passes, 2 of 2.

**Cause:** `isOrphaned` (internal/reflector/orphans.go:68-70) spares an unconfigured rack while its VTEP is reachable, which it still is under the new ID. The gateway audits only configured racks (internal/interop/gateway/import.go:185). `FloodFrame` (internal/edge/forwarding/broadcast.go:45-47) sends one copy per rack, not per VTEP.

**Fix:** a gateway should withdraw the records, and remove the attachment, of an unconfigured rack of a VTEP that it has under another ID. The ingress should send at most one copy per VTEP, since the two gateways differ during the rolling restart.

**Elsewhere (from the code):** the same for a renumbered Ethernet segment. If two VTEPs swap IDs, both racks get both VTEPs as next hops. See reused_vtep_rack_gets_no_broadcasts.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/renumbered_vtep_duplicates_broadcasts.py` shows it.

Two rules. The ingress sends a VTEP one copy, whatever racks it has. And a link outlives no configuration: `reflector/orphans.go` now judges each third-party link, not each rack.

A gateway cannot see the other gateways' files, and during a rolling restart they differ. Removing a link at once would fight with a gateway that still has it, and lose traffic. So it first puts the link on standby, a state
that no third party has and that still forwards. A gateway that has the link sets it up again at once; one of 0e3c786 does so after 1 s. A link that stays on standby for 3 s is removed, and then the addresses of a rack without links.

The script and `gateway.TestConfiguredLinkIsRestoredAfterQueryOrRemoval` show it. Cost: two attachment records per disputed link and 3 s, while the files differ.
