#!/usr/bin/env python3
"""O10, O15: 'drain' and 'restart' of a nearby switch succeed while other nodes are 320 ms of round trip away. With --control it is 100 ms."""
from harness import delay
from harness.deployment import run_scenario
from harness.system import run_command

DISTANT_NAMES, OPERATOR_IP = ["rr-3", "leaf-3", "leaf-4", "racks-3"], "127.0.0.1"


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2], 3: [3, 4]}, reflector_count=3)
    for entry in deployment.inventory["reflectors"] + deployment.inventory["switches"]:
        entry["site"] = entry["region"] = 2 if entry["name"] in DISTANT_NAMES else 1
    deployment.write_inventory()
    # delay_between_sites resolves the names of harness.fabric.
    delay.get_ip = lambda name: OPERATOR_IP if name == "operator" else deployment.get_host(name)
    near_names = [name for name in deployment.list_nodes() if name not in DISTANT_NAMES]
    delay.delay_between_sites([["operator", *near_names], DISTANT_NAMES], 0.1 if is_control else 0.32)
    run_command(f"ip route replace local 127.0.0.0/8 dev lo src {OPERATOR_IP} table local")
    deployment.start_fabric()
    for command in ("drain leaf-1", "undrain leaf-1", "restart leaf-1"):
        deployment.check_equal(f"exit status of '{command}'", deployment.run_evpn(f"{command} -i inventory.yaml")[0], 0)


run_scenario(check_product)
