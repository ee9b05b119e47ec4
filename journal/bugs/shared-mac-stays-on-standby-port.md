# A further MAC goes to a standby's port after a migration or a restart

- **Promise:** H15, H12.
- **Trigger:** Two guests list one MAC in `--macs`, and only the owner uses it, on a macvlan. (a) The owner migrates into the standby's rack. (b) Both are in one rack, whose process restarts.
- **Expected:** The MAC stays with the port that sent from it last.
- **Got:** 2 s later, 0 of 30 pings are answered in both cases. In (a) the route still names the old rack. It ends when the owner sends from the MAC, such as after the client's next broadcast ARP.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The standby does not list the MAC. Passes 3 of 3.
- **Cause:** `announceFloatingMACs` (internal/rack/floating.go:80) gives each listed MAC to the first port that lists it, although that has never sent from it. Later ports are skipped, so their guests are not probed. The VM files do not record which port has a MAC.
- **Suggested fix:** Probe each port that lists a MAC while no port of the rack has sent from it. Save a port's current further MACs.
- **Other places:** By reading: VRRP MACs become listed MACs after a restart or migration (`describeVM` in internal/rack/status.go), and a former master keeps its superseded entry.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/shared_mac_stays_on_standby_port.py` shows it.

While no guest has sent from a further MAC, every active port that lists it gets its probes and its unicast frames (`listCandidatePorts`). The first to answer takes it.
A guest that arrives with a MAC which another port has, unused or superseded, makes the rack announce it again.

The VM files still do not record the port. So if two guests of one rack both answer for a MAC after a restart, the later frame decides, as at any other time. The script shows the fix.
