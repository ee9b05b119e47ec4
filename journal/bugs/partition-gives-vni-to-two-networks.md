# Two sides of a partition give one VNI to different networks

A known issue of 0.4, shown by a tester (a model): each side routed the VNI in its own network until the heal. Cause: each side accepted calls.

Fix: [only a quorum does](../network-calls.md). Tests: `recovery/partition_gives_vni_to_two_networks`, `reflector.TestCallNeedsEveryMemberOnceAndThenAQuorum`. The script has a third reflector now, because neither of two is a quorum, and it also checks the tables after the heal.
