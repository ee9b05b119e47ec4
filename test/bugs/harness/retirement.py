"""Rack 3, which shares the process racks-1 with other racks, and has VMs at its retirement."""

import time

from harness.deployment import require_condition
from harness.fabric import format_mac
from harness.tap_guests import Guest
from harness.testbed import VNI


def start_with_rack_3(fabric, *empty_rack_ids):
    """Return the rack entries of racks-1, a guest of rack 3, and the MAC of a VM there without a device."""
    fabric.build_inventory({1: [1], 2: [2]}, tombstone_retention="2s")
    racks = fabric.inventory["rack_processes"][0]["racks"]
    racks += [{"id": rack, "switches": ["leaf-1"]} for rack in (*empty_rack_ids, 3)]
    fabric.write_inventory()
    fabric.start_fabric()
    guest = Guest(1).attach_device(fabric, 3, "racks-1")
    mac = fabric.call_api("racks-1", "vm/attach", {"rack": 3, "vni": VNI, "mac": "02:00:00:00:00:07", "ip": "10.1.0.7", "managed": True})["mac"]
    require_condition(lambda: fabric.get_rack(guest.mac) == fabric.get_rack(mac) == 3, "both VMs are in rack 3")
    return racks, guest, mac


def retire_rack_3(fabric, *macs):
    fabric.stop_nodes("racks-1")
    time.sleep(2)
    fabric.run_evpn("retire --rack 3 -i inventory.yaml")
    require_condition(lambda: not any(fabric.get_rack(mac) for mac in macs), "the retirement has withdrawn the addresses")


def edit_inventory(fabric):
    """Write the entries of fabric.inventory, and keep what 'retire' has appended to the file."""
    appended = "".join(fabric.read_file("inventory.yaml").partition("retired_racks:")[1:])
    fabric.write_inventory()
    fabric.write_file("inventory.yaml", fabric.read_file("inventory.yaml") + appended)


def check_vms_stay_withdrawn(fabric, former_guest, former_mac, next_guest):
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    fabric.wait_until_settled()
    check_isolation(fabric, former_guest, former_mac, next_guest)


def check_start_with_old_files(fabric, names, former_guest, former_mac, next_guest):
    fabric.start_nodes(*names)
    require_condition(lambda: all(fabric.get_status(name) for name in names), f"{names} answer")
    check_isolation(fabric, former_guest, former_mac, next_guest)


def check_isolation(fabric, former_guest, former_mac, next_guest):
    time.sleep(5)
    counts = [sum(sender.can_reach(receiver) for _ in range(20)) for sender, receiver in ((former_guest, next_guest), (next_guest, former_guest))]
    fabric.check_equal("datagrams from the former tenant to the next, and back", counts, [0, 0])
    fabric.check_equal("rack of the VM without a device", fabric.get_rack(former_mac), None)


def readd_retired_rack(fabric, is_control):
    """Retire rack 3, delete its VM elsewhere, and add a new rack to the inventory: 3, or 4 with is_control. Return the VM's MAC."""
    fabric.build_inventory({1: [1], 2: [2]}, tombstone_retention="2s")
    racks = fabric.inventory["rack_processes"][0]["racks"]
    racks.append({"id": 3, "switches": ["leaf-1"]})
    fabric.write_inventory()
    fabric.start_fabric()
    mac = format_mac(1)
    fabric.run_evpn(f"vm attach -i inventory.yaml --rack 3 --vni {VNI} --mac {mac} --ip 10.1.0.1 --managed", 0, True)
    fabric.stop_nodes("racks-1")
    time.sleep(2)
    fabric.run_evpn("retire --rack 3 -i inventory.yaml")
    require_condition(lambda: fabric.get_rack(mac) is None, "the retirement has withdrawn the address")
    fabric.attach_vm(2, 1)
    fabric.detach_vm(2, mac)
    fabric.install_nodes("racks-1")
    fabric.start_nodes("racks-1")
    fabric.wait_until_settled()
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    require_condition(lambda: not fabric.call_api("rr-1", "address", {"vni": VNI, "mac": mac}), "the tombstone is collected", 30)

    racks[-1]["id"] = 4 if is_control else 3
    fabric.write_inventory()
    return mac
