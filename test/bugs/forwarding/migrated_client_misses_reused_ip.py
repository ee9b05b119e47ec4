#!/usr/bin/env python3
"""A client that has migrated follows an IP from a deleted VM to a new one (H17: "An IP that moves to another MAC is corrected").

A switch announces the new owner of a route's IP only if Segment.IndexAddress (internal/edge/tenants/owners.go) finds the former one
in Segment.owners. That index is nil from a join, a start or a fill until a guest of that switch broadcasts an ARP request.
The new owner's own broadcast request, which would correct the client, is answered by its switch and not flooded.

--control leaves the client in its first rack.
"""
from harness.fabric import run_scenario
from harness.guests import Guest
from harness.ip_reuse import check_ip_reuse, require_replies


def check_product(fabric, is_control):
    fabric.build_configs({rack: [rack] for rack in (1, 2, 3, 4)}, 2)
    fabric.start_nodes()
    client, former_owner, peer = (Guest(fabric, rack).attach_and_wait(rack, managed=True) for rack in (1, 2, 3))
    require_replies(client, former_owner)
    if not is_control:
        client.migrate_to(4)
    # The neighbor probes that follow the first pings end within 7 s.
    require_replies(client, former_owner, 70)
    check_ip_reuse(fabric, client, former_owner, peer)


run_scenario(check_product)
