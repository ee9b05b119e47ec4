#!/usr/bin/env python3
"""B3: across reboots, a VM of the inventory yields to its new rack, can migrate back, and returns once that location has timed out.

The first reboot after the migration follows SIGKILL, or SIGTERM with --control.
"""
import shutil
import signal

from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import get_vm_state, wait_and_check_equal

MACS = [format_mac(1), format_mac(2)]


def reboot_machine(deployment, name, signal_number=signal.SIGTERM):
    deployment.stop_nodes(name, signal_number=signal_number)
    shutil.rmtree(deployment.get_path("run", name))
    deployment.start_nodes(name)
    deployment.wait_until_settled()


def check_vms(deployment, step, *expected):
    """expected holds the states of each VM in racks 1 and 2, and the rack of its address."""
    def list_states():
        return [(get_vm_state(deployment, 1, mac), get_vm_state(deployment, 2, mac), deployment.get_rack(mac)) for mac in MACS]
    wait_and_check_equal(deployment, f"VMs after {step}", list_states, [expected] * len(MACS))


def migrate_vms(deployment, source, target):
    for mac in MACS:
        deployment.migrate_vm(mac, source, target)
    check_vms(deployment, f"the migration to rack {target}", *("durable" if rack == target else None for rack in (1, 2)), target)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.inventory["address_timeout"] = "10s"
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": format_mac(n), "ip": format_ip(n), "managed": n == 1} for n in (1, 2)]
    deployment.write_inventory()
    deployment.start_fabric()
    reboot_machine(deployment, "racks-1")
    check_vms(deployment, "a reboot without a migration", "durable", None, 1)
    migrate_vms(deployment, 1, 2)
    for signal_number in (signal.SIGTERM if is_control else signal.SIGKILL, signal.SIGTERM):
        reboot_machine(deployment, "racks-1", signal_number)
        check_vms(deployment, "a reboot of the source", "superseded", "durable", 2)
    migrate_vms(deployment, 2, 1)
    reboot_machine(deployment, "racks-1", signal.SIGKILL)
    check_vms(deployment, "a reboot that follows the return", "durable", None, 1)
    migrate_vms(deployment, 1, 2)
    reboot_machine(deployment, "racks-2")
    require_condition(lambda: all(deployment.get_rack(mac) is None for mac in MACS), "the addresses time out", 60)
    reboot_machine(deployment, "racks-1")
    deployment.run_evpn("vm list -i inventory.yaml")
    # The tombstone of the managed VM is a later stay.
    deployment.run_evpn(f"vm activate -i inventory.yaml --vni {VNI} --mac {MACS[0]} --rack 1", 0)
    check_vms(deployment, "a reboot of both machines", "durable", None, 1)
    migrate_vms(deployment, 1, 2)
    deployment.check_equal("exit status of duplicates", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
