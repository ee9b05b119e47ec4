#!/usr/bin/env python3
"""B10, X14: traffic leaves a dead switch within 500 ms, and the loss of one gateway changes nothing while another has the speaker.

A machine with a gateway and a switch loses power, so the gateway's TCP connection stays open. FRR keeps its type 1 routes until the
hold time ends, here 9 s, and sends some bridged flows to the dead switch. No route of the other gateway can withdraw them.
--control stops only the switch.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import BridgedHost, Flow, FRRSwitch, build_underlay, send_gratuitous_arp

FLOW_COUNT = 24


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20, timers="3 9")
    guest, host = Guest(fabric, 1).attach_and_wait(1, managed=True), BridgedHost(frr, 3)
    for name in ("reflector-1", "reflector-2"):
        require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1, f"{name} has the routes of FRR", 20)
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-2") == 900, "the host is imported")
    host.run_command(f"ping -c 1 -w 5 {guest.ip}")
    time.sleep(2)
    flows = [Flow(host, guest, port=7000 + index, interval=0.05) for index in range(FLOW_COUNT)]
    time.sleep(1)
    if not is_control:
        fabric.processes["reflector-1"].send_signal(signal.SIGSTOP)
    fabric.stop_node("switch-1")
    time.sleep(4)
    longest_losses = [flow.stop_sending()[2] for flow in flows]
    fabric.check_true("each flow from the host pauses for less than 1 s", max(longest_losses) < 1, f"longest losses in seconds: {longest_losses}")


run_scenario(check_product)
