#!/usr/bin/env python3
"""O18: 'config apply -i' moves a rack to another rack process as soon as its last VM is detached."""
from harness.deployment import require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    source_racks, target_racks = (process["racks"] for process in deployment.inventory["rack_processes"])
    source_racks.append({"id": 3, "switches": ["leaf-1", "leaf-2"]})
    deployment.write_inventory()
    deployment.start_fabric()
    # The address of an unmanaged VM stays until address_timeout.
    vm = {"rack": 3, "vni": 100, "mac": "02:00:00:00:00:01"}
    deployment.call_api("racks-1", "vm/attach", {**vm, "ip": "10.1.0.1", "managed": is_control})
    require_condition(lambda: deployment.get_rack(vm["mac"]) == 3, "the VM is learned")
    deployment.call_api("racks-1", "vm/detach", vm)
    if is_control:
        require_condition(lambda: deployment.get_rack(vm["mac"]) is None, "the address is withdrawn")

    target_racks.append(source_racks.pop())
    deployment.write_inventory()
    deployment.check_equal("the exit status of 'config apply'", deployment.run_evpn("config apply -i inventory.yaml")[0], 0)
    deployment.check_equal("the racks of the target", sorted({link["rack"] for link in deployment.call_api("racks-2", "links")}), [2, 3])


run_scenario(check_product)
