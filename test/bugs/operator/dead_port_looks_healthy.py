#!/usr/bin/env python3
"""vm list and trace report a port that passes no frames, and trace follows a frame within one rack.

With --control, every interface stays up.
"""
import subprocess

from harness.fabric import run_scenario
from harness.guest_helpers import attach_veth_guest, take_control_flag
from harness.guests import Guest
from harness.system import run_command
from harness.testbed import VNI

IS_CONTROL = take_control_flag()


def check_trace(fabric, source, destination, expected_drop):
    sockets = [argument for name in fabric.configs for argument in ("--admin", fabric.get_path(name + ".sock"))]
    result = subprocess.run([fabric.binary, "trace", source.mac, destination.mac, "--vni", str(VNI), *sockets], capture_output=True, text=True)
    is_expected = result.returncode == 1 and f"DROP {expected_drop}" in result.stdout if expected_drop else result.returncode == 0
    fabric.check_true(f"trace from {source.ip} to {destination.ip} with the drop {expected_drop}", is_expected, result.stdout + result.stderr)


def check_port(fabric, guest, peers, is_down):
    status, = fabric.call_api(f"rack-{guest.rack}", "vm/list", {"mac": guest.mac})
    fabric.check_equal(f"down in the status of {guest.ip}", status.get("down", False), is_down)
    for peer in peers:
        check_trace(fabric, peer, guest, "port_down" if is_down else None)
        check_trace(fabric, guest, peer, "port_down" if is_down else None)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]})
    fabric.start_nodes()
    remote = Guest(fabric, 3).attach_and_wait(2)
    if IS_CONTROL:
        check_port(fabric, Guest(fabric, 1).attach_and_wait(1), [remote], False)
        return
    veth_guest, tap_guest = attach_veth_guest(fabric, 1, 1, managed=True), Guest(fabric, 2).attach_and_wait(1)
    for guest, neighbor, run_on_owner, device in (
        (veth_guest, tap_guest, run_command, "vm1"), (veth_guest, tap_guest, veth_guest.run_command, "eth0"), (tap_guest, veth_guest, tap_guest.run_command, "eth0"),
    ):
        for state in ("down", "up"):
            run_on_owner(f"ip link set {device} {state}")
            check_port(fabric, guest, [remote, neighbor], state == "down")
    tap_guest.detach_from_rack()
    check_trace(fabric, remote, tap_guest, "port_absent")


run_scenario(check_product)
