# One routed packet fails the links of its switch

Found by a tester (a model). In a network of a million prefixes, the first packet stalled both switches of its rack for 0.8 to 1.1 s, and another tenant lost its traffic.

Cause: the first lookup built the whole prefix tree on the event loop. So did each change of a subnet, for the prefixes of that subnet.

Fix: a network of over 1,024 prefixes is built in steps, one bucket of the table or more at a time, while up to 1,024 of its frames wait. Changes go to the tree at once meanwhile, and adding a record twice has no effect.
A change of a subnet with that many prefixes starts the build again. The longest stall was 57 ms on cores that a simulation shared. Keeping the tree from the import on was rejected: it takes 50 MB per million on every importing switch, and the import would need the same steps.

Cost: that network's routing waits for the build, about a second per million prefixes. A listing of its routes still builds the tree in one step.

Tests: `limits/first_routed_packet_stalls_switch`, `irb.TestLargeNetworkIsBuiltInStepsWhileItsFrameWaits`.
