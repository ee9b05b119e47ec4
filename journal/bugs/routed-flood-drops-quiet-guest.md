# A routed flood drops the frames of quiet guests

Found by a tester (a model): a guest with 200 datagrams a second lost 6% to 10%. Cause: shedding told guests apart by their source MAC, which is the network's tag in every routed frame.

Fix: for those it takes the source IP. The quiet guest lost 65 of 911 before, and none in three runs after. Tests: `isolation/routed_flood_drops_quiet_guest`, `shedding.TestRoutedFloodSparesOtherGuestsOfItsNetwork`.
