#!/usr/bin/env python3
"""O6, S14: 'retire' of one switch keeps the limits of another, which only a hand-written file can set."""
from harness.deployment import require_condition, run_scenario


def is_third_vm_refused(deployment):
    try:
        deployment.attach_vm(1, 3)
    except RuntimeError as error:
        print(error)
        return True
    return False


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2, 3]})
    deployment.install_nodes(*deployment.list_nodes())
    _, settings = deployment.read_file("etc/leaf-1.yaml").split("\n", 1)
    deployment.write_file("etc/leaf-1.yaml", "# Hand-written.\n" + settings.replace("addresses_per_rack: 65536", "addresses_per_rack: 2"))
    deployment.start_nodes(*deployment.list_nodes())
    deployment.wait_until_settled()
    for number in (1, 2):
        deployment.attach_vm(1, number)
    if not is_third_vm_refused(deployment):
        raise RuntimeError("leaf-1 admits 3 VMs, expected that addresses_per_rack is 2")
    deployment.stop_nodes("leaf-3")
    require_condition(lambda: deployment.run_evpn("retire leaf-3 -i inventory.yaml --dry-run")[0] == 0, "leaf-3 can be retired")
    if not is_control:
        deployment.run_evpn("retire leaf-3 -i inventory.yaml")
    deployment.check_equal("the file of leaf-1 has its limit", "addresses_per_rack: 2\n" in deployment.read_file("etc/leaf-1.yaml"), True)
    deployment.check_equal("a third VM is refused", is_third_vm_refused(deployment), True)


run_scenario(check_product)
