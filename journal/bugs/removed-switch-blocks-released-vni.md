# A switch that has left the inventory blocks a deleted network's VNIs

Found by a tester (a model). A switch is added to the inventory and never started, so `network delete` fails and names it. The operator removes it and runs `config apply`.
The fabric is then settled, but the repeated `delete`, and `add-subnet` of a released VNI, still fail with `conflict` after 30 s. They advise to retire the switch, and `evpn retire` finds no record of it. 0.4 accepts both calls.

Cause: a switch without attachments is known only from `removalTracker.reported`, which the next round of markers replaces. `removalTracker.advance` repeats a round only if a missing node is reachable,
and neither call writes a removal that would start one. By the code, any other removal or a restart of the reflector ends it.

Not fixed.

Test: `networks/removed_switch_blocks_released_vni`.
