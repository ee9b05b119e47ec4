# A late restore stops the routing of networks that were created again

Found by a tester (a model): after a loss of all tables and repeated calls, a restore left each network twice, and neither was routed. Cause: the repeated `create` drew a new ID.

Fix: [the racks return the network with its ID](../lost-networks.md), so the repeated call is a repetition. A network without any port still gets a second ID. Test: `networks/late_restore_stops_routing`.
