#!/usr/bin/env python3
"""A host behind FRR reaches a VM with any MAC that Linux may draw for it. 1 in 64 of those begins with be.

With --control, the MAC begins with ba.
"""
from harness.fabric import run_scenario
from harness.guest_helpers import take_control_flag
from harness.guests import Guest, measure_first_delivery
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, build_underlay

HOST_MAC = ("ba" if take_control_flag() else "be") + ":41:7c:09:d2:55"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    guest, switch = Guest(fabric, 1).attach_and_wait(1), FRRSwitch(fabric, 20)
    require_condition(lambda: guest.mac in switch.run_command("bridge fdb show dev vxlan100"), "FRR has the guest", 20)
    host = BridgedHost(switch, 2)
    host.run_command(f"ip link set eth0 address {HOST_MAC}")
    for label, source, destination in ("to the VM", host, guest), ("from the VM", guest, host):
        sender, receiver = source.open_udp_socket(), destination.open_udp_socket(9000)
        delay = measure_first_delivery(lambda token: sender.sendto(token, (destination.ip, 9000)), receiver, 6)
        fabric.check_true(f"traffic of {HOST_MAC} {label}", delay is not None, f"first delivery after {delay} s")
    print([line for line in fabric.read_log("reflector-1").splitlines() if "not imported" in line][:1])


run_scenario(check_product)
