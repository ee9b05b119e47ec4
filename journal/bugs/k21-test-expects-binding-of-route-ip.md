# A test expected a binding for an IP that was in the route

Found by a developer (a model) in the simulator, while looking for causes of K21.

`test.TestSwitchesAnswerForEveryIPOfHost/unmanaged` waited for a binding of the guest's second IPv4 address. If the guest's ARP reply from it reaches a switch that has not yet received the first route,
that switch claims the MAC with the second address, and `--ip` gets the binding. The switches answer correctly for both, but the test times out. In the simulator this happened to 2 of 120 guests
whose reply followed the reflector's record at once. On real processes the test passed 150 of 150 runs.

## Fix

The test waits until every node has each IPv4 address, now also `--ip`, in the route or as a binding. Its check that the switches answer for all of them is unchanged.
`sim.TestEveryIPOfGuestWithConfiguredIPIsLearned` runs the race.

A switch that has the route now keeps its IP when a binding's probe is answered. Before, the answers at several IPs could displace each other and restart their confirmations: 82 advertisements instead of 3 in
`edge.TestDuplicateIPsAreLoggedOncePerInterval`. That does not help a sibling without the route. A gratuitous ARP from the rack ahead of the guest's frame was tried for it and removed, because it can be overtaken.
