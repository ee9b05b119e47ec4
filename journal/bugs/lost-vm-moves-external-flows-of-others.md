# The loss of one VM moves other VMs' flows from a border router

Found by a tester (a model). 31 of 122 flows changed their VM with their ingress.

Cause: the hash of a flow had the Router's MAC.

Fix: [it has only IPs and ports](../gateway-reach.md#prefixes).

Tests: `forwarding/lost_vm_moves_external_flows_of_others`, `packet.TestRoutedFlowIgnoresMACsAndFollowsTheQuoteOfAnError`, `irb.TestFragmentsKeepTheHashOfTheirFlow`.
