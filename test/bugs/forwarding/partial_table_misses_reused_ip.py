#!/usr/bin/env python3
"""With `import: on_demand`, a migrated client follows an IP from a deleted VM to a new one, as it does with a whole table (H17, L20).

The client keeps its neighbor cache in the migration, so its new switch looks up the MAC of the server and never its IP.
partialSession.addToFilter (internal/replication/replica/server_filters.go) and feedLookups.stageUnresolved (client_lookups.go) follow
the IP only of local records and of IP lookups. The switch does not get the new VM's route, and corrects no neighbor cache.

--control keeps `import: local`.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.ip_reuse import check_ip_reuse, require_replies
from harness.recovery import build_static_vms
from harness.system import require_condition

FILLER_COUNT = 5000


def check_product(fabric, is_control):
    fabric.build_configs({rack: [rack] for rack in (1, 2, 3, 4)}, 2)
    fabric.update_configs("switch", **{"import": "local" if is_control else "on_demand"})
    fabric.configs["rack-3"]["racks"][0]["vms"] = build_static_vms(FILLER_COUNT, lambda _: True)
    fabric.start_nodes()
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["addresses"] >= FILLER_COUNT, "the configured VMs are learned")
    client, former_owner, peer, neighbor = (Guest(fabric, rack).attach_and_wait(rack, managed=True) for rack in (1, 2, 3, 4))
    # The fills end, and then an ARP request makes switch-4 build its index of IPs.
    time.sleep(3)
    require_replies(neighbor, peer)
    require_replies(client, former_owner)
    client.migrate_to(4)
    require_replies(client, former_owner, 70)
    check_ip_reuse(fabric, client, former_owner, peer)


run_scenario(check_product)
