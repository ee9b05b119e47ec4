#!/usr/bin/env python3
"""O5: a VM that was deleted after the backup returns only until address_timeout, also if its rack has been removed since."""
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]}, address_timeout="3s")
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    mac = deployment.attach_vm(2, 2)
    time.sleep(1)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.detach_vm(2, mac)
    require_condition(lambda: not deployment.get_rack(mac, "rr-1") and not deployment.get_rack(mac, "rr-2"), "the VM is withdrawn")
    if not is_control:
        deployment.inventory["rack_processes"].pop()
        deployment.write_inventory()
        deployment.run_evpn("config apply -i inventory.yaml", 0, True)

    deployment.stop_nodes(*deployment.processes)
    deployment.delete_reflector_stores()
    deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)
    deployment.start_nodes("rr-1")
    require_condition(lambda: deployment.get_status("rr-1"), "rr-1 answers")
    deployment.start_nodes(*deployment.list_nodes()[1:])
    deployment.wait_until_settled()
    wait_until(lambda: deployment.get_rack(mac) is None, 25)
    deployment.run_evpn(f"locate {mac} -i inventory.yaml")
    deployment.check_equal("rack of the deleted VM after 25 s, with an address_timeout of 3 s", deployment.get_rack(mac), None)


run_scenario(check_product)
