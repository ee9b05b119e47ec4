# The loss of all reflectors' disks deletes the networks

A known issue of 0.4, shown by a tester (a model): with the switches restarted too, the fabric was settled and routed nothing. Cause: racks stored their subnets, but not their networks, and returned neither.

Fix: [they do both](../lost-networks.md). Tests: `networks/lost_disks_delete_networks`, `rack.TestRestartedRackReturnsOnlyADefinitionFromASwitch`, `reflector.TestOnlyReflectorWithoutOwnStoreRecoversNetworks`, `edge.TestSwitchIsNotSettledWithoutTheSubnetOfARack`, `vrf.TestRackRecoversOnlyWhatHarmsNoOtherSubnet`.
