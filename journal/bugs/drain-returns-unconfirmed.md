# `drain` returns without confirming that the switches have followed

- **Found by:** the developers (models), in flaky tests.
- **How it showed:** on a starved host, a switch that was stopped after its drain lost packets in 2 of 16 runs.
- **Cause:** the command waited 500 ms after one reflector had the change.

## Fix

It now asks the processes of the racks, and every switch that a reflector hears, until none has the link up. The 500 ms follow, for packets in flight. If a switch has not confirmed after 10 s, the command exits 2.
A switch that no reflector hears cannot follow, and is not awaited. `restart` and `config apply` also leave out the nodes that they skip.

Cost: one query per switch and drained node, which is about 1.3 s of CPU time for 1,500 switches with TLS, by the figure for `evpn web`. `restart --all` pays it per switch; that was not measured at full size.
`TestDrainWaitsForEverySwitchThatIsHeard` shows it.
