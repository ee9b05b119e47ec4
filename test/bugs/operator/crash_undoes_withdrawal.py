#!/usr/bin/env python3
"""O6, O9: an address that 'retire' or 'forget' has withdrawn stays so if the reflector crashes as the command returns."""
import time

from harness.deployment import require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2], 3: [3]}, reflector_count=1)
    deployment.start_fabric()
    # No remaining switch imports these tenant segments, so only the reflector has the tombstones.
    macs = {rack: deployment.attach_vm(rack, rack, vni=rack) for rack in (1, 2)}
    deployment.stop_nodes("leaf-1", "leaf-2", "racks-1", "racks-2")
    admin = " --admin run/rr-1/admin.sock"
    for rack, command in (1, "retire --rack 1"), (2, f"forget {macs[2]}"):
        require_condition(lambda: deployment.run_evpn(f"retire --rack {rack} --dry-run" + admin, is_quiet=True)[0] == 0, f"rack {rack} is dead")
        # A commit just before the command postpones the next.
        deployment.attach_vm(3, 10 + rack)
        deployment.run_evpn(command + admin, 0)
        time.sleep(1.5 if is_control else 0)
        deployment.stop_nodes("rr-1")
        deployment.start_nodes("rr-1")
        require_condition(lambda: deployment.get_status("rr-1").get("serving"), "rr-1 serves")
        deployment.check_equal(f"rack of the VM after '{command}' and a crash", deployment.get_rack(macs[rack], vni=rack), None)


run_scenario(check_product)
