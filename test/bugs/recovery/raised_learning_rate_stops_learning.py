#!/usr/bin/env python3
"""S14, O17, B3: raising limits.learning_rate by a reload refuses no address that the lower rate admits.

The switches learn 300 VMs, well within the burst, at a learning_rate of 5. A reload then restores the default of 20,000.
One VM is attached, and one migrates into the rack. --control omits the reload.
"""
from harness.fabric import run_scenario
from harness.system import require_condition, wait_until

VM_COUNT = 300
NEW_MAC, MOVED_MAC, OTHER_VNI = "02:00:00:00:0a:01", "02:00:00:00:0a:02", 200


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    switches = ["switch-1", "switch-2"]
    for name in switches:
        fabric.configs[name]["limits"] = {"learning_rate": 5}
    fabric.start_nodes()
    fabric.attach_vm(2, vni=OTHER_VNI, mac=MOVED_MAC, ip="10.2.0.2", managed=True)
    fabric.require_vm_state(2, MOVED_MAC, "durable", OTHER_VNI)
    for index in range(VM_COUNT):
        high, low = divmod(index, 200)
        fabric.attach_vm(1, mac=f"02:00:00:01:{high:02x}:{low:02x}", ip=f"10.1.{high}.{low + 1}", managed=True)
    require_condition(lambda: all(vm["state"] == "durable" for vm in fabric.list_vms(1)), f"{VM_COUNT} VMs are durable")
    if not is_control:
        for name in switches:
            fabric.configs[name]["limits"] = {"learning_rate": 20000}
            fabric.apply_config(name)
    fabric.attach_vm(1, mac=NEW_MAC, ip="10.2.0.1", managed=True)
    fabric.run_vm_command("migrate", 2, MOVED_MAC, to_rack=1, vni=OTHER_VNI)
    wait_until(lambda: fabric.get_rack(NEW_MAC) == 1 and fabric.get_rack(MOVED_MAC, vni=OTHER_VNI) == 1, 8)
    print("drops.rate_limit:", [fabric.get_status(name)["detail"]["drops"]["rate_limit"] for name in switches])
    fabric.check_equal("rack of the new VM within 8 s", fabric.get_rack(NEW_MAC), 1)
    fabric.check_equal("rack of another tenant's migrated VM within 8 s", fabric.get_rack(MOVED_MAC, vni=OTHER_VNI), 1)


run_scenario(check_product)
