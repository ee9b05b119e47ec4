#!/usr/bin/env python3
"""O15, O21: 'evpn restart' does not stop a switch whose saved configuration cannot start."""
from harness.deployment import run_scenario
from harness.system import run_command, wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    if is_control:
        run_command("ip address add 10.0.0.1/32 dev lo")
    deployment.inventory["switches"][0]["vxlan"] = True
    deployment.write_inventory()
    # A refusal by any of these commands is correct.
    deployment.run_evpn("config apply -i inventory.yaml")
    deployment.run_evpn("config validate switch etc/leaf-1.yaml")
    deployment.run_evpn("restart leaf-1 -i inventory.yaml --settle-timeout 5s")
    print(deployment.read_file("leaf-1.log").splitlines()[-1])
    deployment.check_equal("exit status of leaf-1", deployment.processes["leaf-1"].poll(), None)
    deployment.check_equal("leaf-1 serves", wait_until(lambda: deployment.get_status("leaf-1").get("serving")), True)


run_scenario(check_product)
