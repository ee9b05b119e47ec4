# A tunnel that lost only its replies carried no frame

Found by an independent tester (a model). A regression of [keeping a tunnel failed until it answers](periodic-flow-lost-on-failed-tunnel.md). **Promise:** none covers a one-way path, but 0e3c786 delivered the frames.

**Shown:** the underlay drops one direction between the switches of two racks, and no relay exists. A flow of one frame per 3 s in the working direction delivered 1 of 6 unicasts and 1 of 6 broadcasts.

**Cause:** a missed echo does not tell which direction has failed. After a search without result the ingress dropped the frame, although the records offered an attachment. 0e3c786 did so too, but forgot the failure between two sparse frames.

## Fix

A frame without any path takes a failed tunnel to a switch that the reflectors hear and whose link is usable, as it already did at a cut-off switch. That now includes broadcasts, and flows of any rate.
The frame is still sent once, and a rack is still named in one copy, so no loop or duplicate is possible.

**Cost:** each frame of a sparse flow first waits 500 ms for the search, because a relay is the better path. In a partition of the data plane alone, such frames are lost in the underlay instead of counting as `no_next_hop`.

**Tests:** `test/bugs/forwarding/one-way-tunnel-drops-sparse-flow.py` and `edge.TestFailedTunnelIsTheLastResort`.
