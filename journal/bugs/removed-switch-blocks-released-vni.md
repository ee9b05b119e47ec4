# A switch that has left the inventory blocks a VNI

Found by a tester (a model) in [the wait for removals](../vni-release.md). Cause: each reflector's list of switches came from its last report, and no round started while every missing node was unreachable.

Fix: each call starts a round. Test: `networks/removed_switch_blocks_released_vni`.
