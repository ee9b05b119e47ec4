# An ICMP error reaches the other VM of a prefix

Found by a tester (a model). Path MTU discovery failed for half of the connections.

Cause: the error was hashed by its outer addresses.

Fix: [it is hashed by the packet that it quotes](../gateway-reach.md#prefixes).

Tests: `forwarding/icmp_error_reaches_other_owner_of_prefix`, `packet.TestRoutedFlowIgnoresMACsAndFollowsTheQuoteOfAnError`.
