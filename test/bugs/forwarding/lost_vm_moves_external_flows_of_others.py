#!/usr/bin/env python3
"""The loss of one of three VMs with an equal prefix moves only its own flows, also of those from a border router (R9).

The border router spreads its flows over the advertised next hops by rendezvous hashing, so it moves only those of a withdrawn one.
Cause: Router.selectNextHop weighs the VMs by packet.HashFlow, which includes both MACs. The destination MAC of a third party's packet
is the Router's MAC of the ingress, so each switch selects another VM for one flow.

--control has the border router send every flow to one switch that stays.
"""
import struct
import time
from hashlib import sha256

from harness.fabric import run_scenario
from harness.routing import BorderRouter, create_network, list_numbers, start_guest
from harness.speaker import describe_vtep
from harness.system import require_condition
from harness.thirdparty import enable_vxlan

L3_VNI, SERVICE_IP, FLOW_COUNT = 5001, "203.0.113.10", 180


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, gateway={"segments": [101, L3_VNI], "vteps": [describe_vtep(21, segments=[L3_VNI])]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    create_network(fabric, "blue", L3_VNI, {101: "10.0.1.1/24"})
    border, guests, receivers = BorderRouter(21), {}, {}
    border.advertise_prefix("0.0.0.0/0", L3_VNI)
    for rack in (1, 2, 3):
        guests[rack] = start_guest(fabric, 10 + rack, rack, 101, f"10.0.1.{10 + rack}", prefixes=[SERVICE_IP + "/32"])
        guests[rack].run_command(f"ip address add {SERVICE_IP}/32 dev lo")
        receivers[rack] = guests[rack].open_udp_socket(9000)

    def list_next_hops():
        return [next_hop for _, prefix, next_hop in border.list_prefix_routes() if prefix == SERVICE_IP + "/32"]

    def locate_flows(next_hop_count):
        """Return the rack of the VM that gets each flow."""
        require_condition(lambda: len(list_next_hops()) == next_hop_count, f"the border router has {next_hop_count} next hops")
        time.sleep(1)
        for flow in range(FLOW_COUNT):
            next_hop = "10.0.0.1" if is_control else max(list_next_hops(), key=lambda candidate: sha256(f"{flow} {candidate}".encode()).digest())
            border.send_datagram(next_hop, L3_VNI, ("198.51.100.7", 20000 + flow), (SERVICE_IP, 9000), struct.pack("!I", flow))
            time.sleep(0.002)
        racks = {flow: rack for rack, receiver in receivers.items() for flow in list_numbers(receiver, 0.2)}
        if len(racks) != FLOW_COUNT:
            raise RuntimeError(f"{len(racks)} flows have arrived, expected {FLOW_COUNT}")
        return racks

    before = locate_flows(3)
    guests[3].detach_from_rack()
    after = locate_flows(2)
    others = [flow for flow, rack in before.items() if rack != 3]
    fabric.check_equal(f"flows that have changed their VM, of the {len(others)} of the surviving VMs", sum(before[flow] != after[flow] for flow in others), 0)


run_scenario(check_product)
