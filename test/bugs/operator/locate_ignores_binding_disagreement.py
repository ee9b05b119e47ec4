#!/usr/bin/env python3
"""O25: 'locate IP' exits 1 while the nodes have different owners of that IP. --control has no partition."""
import time

from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Guest

VIRTUAL_IP = "192.168.0.22"


def list_owners(deployment, name):
    return [binding["mac"] for binding in deployment.call_api(name, "bindings", {"ip": VIRTUAL_IP, "limit": 10}) or []]


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    deployment.start_fabric()
    client, old_owner, new_owner = (Guest(rack).attach_device(deployment, rack) for rack in (1, 2, 3))
    old_owner.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    require_condition(lambda: client.send_datagram(VIRTUAL_IP) and list_owners(deployment, "leaf-1") == [old_owner.mac], "the first owner is learned")
    time.sleep(2)
    if not is_control:
        deployment.partition_nodes(["rr-1", "leaf-1", "leaf-2"], ["rr-2", "leaf-3", "leaf-4", "leaf-5", "leaf-6"])
    time.sleep(1)
    old_owner.run_command(f"ip address del {VIRTUAL_IP}/24 dev eth0")
    new_owner.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    new_owner.run_command(f"ping -c 1 -I {VIRTUAL_IP} {old_owner.ip}")
    require_condition(lambda: list_owners(deployment, "rr-2") == [new_owner.mac], "rr-2 has the second owner")
    time.sleep(1)

    owners = {name: list_owners(deployment, name) for name in deployment.list_nodes("reflectors", "switches")}
    is_agreed = all(macs == [new_owner.mac] for macs in owners.values())
    exit_status = deployment.run_evpn(f"locate {VIRTUAL_IP} --all -i inventory.yaml")[0]
    print(f"owners: {owners}")
    deployment.check_equal("exit status of locate", exit_status, 0 if is_agreed else 1)


run_scenario(check_product)
