#!/usr/bin/env python3
"""H1, H11: 'evpn vm attach --tap' without --mac takes the device's address, also if a failed VM had the device's name."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest

NEW_MAC, NEW_IP = "02:00:00:00:01:1e", "192.168.0.30"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client, first = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 20)
    first.attach_to(1, managed=True)
    fabric.require_vm_state(1, first.mac, "durable")
    first.run_command("ip link del eth0")
    fabric.require_vm_state(1, first.mac, "failed")
    # The crashed VM starts again in rack 2.
    Guest(fabric, 20).attach_to(2, managed=True)
    fabric.require_vm_state(2, first.mac, "durable")

    # The trigger: the device of a new VM, with another MAC, has the name of the deleted one.
    device = "eth1" if is_control else "eth0"
    first.run_command(f"ip tuntap add {device} mode tap")
    first.run_command(f"ip link set {device} address {NEW_MAC} mtu 1390 up")
    first.run_command(f"ip address add {NEW_IP}/24 dev {device}")
    result = fabric.run_vm_command("attach", 1, None, "--tap", device, "--netns", first.get_namespace_path(), "--managed", must_succeed=False)
    print(f"attach: exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
    time.sleep(2)
    fabric.check_equal(f"rack of {first.mac}", fabric.get_rack(first.mac), 2)
    fabric.check_equal("replies to 10 pings to the VM in rack 2", client.count_ping_replies(first.ip), 10)
    if result.returncode == 0:
        fabric.check_equal("replies to 10 pings to the new VM", client.count_ping_replies(NEW_IP), 10)


run_scenario(check_product)
