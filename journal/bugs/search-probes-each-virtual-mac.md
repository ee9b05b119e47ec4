# One search for an IP wrote up to 512 probes to a port

Found by an independent tester (a model), by reading. `searchIP` wrote a probe for each floating MAC of each port. Past 64 they also evicted the open probe of the port's own MAC, whose reply was then dropped.

## Fix

The virtual MACs of VRRP share one broadcast of the probe in its original form, the only one that a macvlan or BSD answers. The port's own MAC is probed last. `rack.TestSearchCostsOneFrameForAllVirtualMACs` shows it.
