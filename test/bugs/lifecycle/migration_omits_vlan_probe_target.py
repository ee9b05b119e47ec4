#!/usr/bin/env python3
"""H14, B3: a silent guest that answers ARP on a VLAN keeps its address after 'evpn vm migrate'.

One guest is attached with --ip. The other has used an untagged IP at boot, and has removed it. A thread emulates each VLAN device.
--control omits the migration.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guest_devices import start_vlan_device
from harness.guests import Guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "3s"
    fabric.start_nodes()
    announced_guest, booted_guest = Guest(fabric, 20, has_ipv4=False), Guest(fabric, 21, has_ipv4=False)
    guests = {"with --ip": announced_guest, "with a former untagged IP": booted_guest}
    announced_guest.attach_to(1, ip=announced_guest.ip)
    booted_guest.attach_to(1)
    booted_guest.send_frame(encode_frame(BROADCAST_MAC, booted_guest.mac, 0x806, encode_arp(1, booted_guest.mac, "192.168.9.21", "192.168.9.1")))
    for guest in guests.values():
        start_vlan_device(guest)
    time.sleep(12)
    for name, guest in guests.items():
        fabric.check_equal(f"rack of the guest {name} after 12 s of silence", fabric.get_rack(guest.mac), 1)
        if not is_control:
            fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
    for delay in (1, 10):
        time.sleep(delay)
        for name, guest in guests.items():
            fabric.check_equal(f"rack of the guest {name} after a further {delay} s", fabric.get_rack(guest.mac), 1 if is_control else 2)


run_scenario(check_product)
