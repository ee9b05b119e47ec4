#!/usr/bin/env python3
"""The VM file of the previous release restores a guest that is behind a bridge, and gives it no device that was created again."""
import os
import signal

from harness.deployment import run_scenario
from harness.release import get_vm_state, install_binary, start_installed, start_mixed_fabric, wait_and_check_equal
from harness.system import wait_until
from harness.tap_guests import Guest


def create_uplink(bridge):
    bridge.run_command("ip tuntap add eth0 mode tap")
    bridge.run_command("ip link set eth0 mtu 1390 master br0 up")


def attach_bridged_guest(deployment, number):
    """Return a guest whose veth leads to a bridge with the TAP device, and the namespace of that bridge."""
    guest, bridge = Guest(number), Guest(number + 100)
    guest.run_command("ip link delete eth0")
    guest.run_command(f"ip link add eth0 address {guest.mac} mtu 1390 up type veth peer name guest netns /proc/{os.getpid()}/fd/{bridge.descriptor}")
    guest.run_command(f"ip address add {guest.ip}/24 dev eth0")
    for command in ("delete eth0", "add br0 up type bridge", "set guest mtu 1390 master br0 up"):
        bridge.run_command("ip link " + command)
    create_uplink(bridge)
    return guest.attach_device(deployment, 1, netns=f"/proc/{os.getpid()}/fd/{bridge.descriptor}"), bridge


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else ["racks-1"])
    peer, (guest, _), (replaced, bridge) = Guest(1).attach_device(deployment, 2), attach_bridged_guest(deployment, 2), attach_bridged_guest(deployment, 3)
    if not wait_until(lambda: peer.can_reach(guest) and peer.can_reach(replaced), 10):
        raise RuntimeError("the guests are unreachable before the upgrade")
    deployment.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    bridge.run_command("ip link delete eth0")
    create_uplink(bridge)
    install_binary(deployment, deployment.binary, "racks-1")
    start_installed(deployment, "racks-1")
    wait_until(lambda: deployment.get_status("racks-1"))
    wait_and_check_equal(deployment, "state of the guest", lambda: get_vm_state(deployment, 1, guest.mac), "durable", 5)
    deployment.check_true("the guest is reachable", wait_until(lambda: peer.can_reach(guest)))
    deployment.check_equal("state of the guest whose device was created again", get_vm_state(deployment, 1, replaced.mac), "failed")


run_scenario(check_product)
