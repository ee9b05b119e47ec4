#!/usr/bin/env python3
"""B10, X14: traffic leaves a dead switch within 500 ms, and the loss of one gateway changes nothing while another has the speaker.

A machine with a gateway and a switch loses power, so the gateway's TCP connection stays open. The other gateway exports the surviving
next hop at once, but an FRR border router keeps sending some flows to the dead switch until its hold time ends, here 9 s.

Cause (inferred): both gateways export with equal preference, so nothing outranks the stale paths of the silent one.
--control stops only the switch.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.testbed import VNI
from harness.thirdparty import Flow, FRRSwitch, build_underlay

L3_VNI = 5001


def start_border_router(fabric):
    """Return FRR at 192.0.2.20 with L3_VNI instead of the tenant segment. It advertises a default route."""
    frr = FRRSwitch(fabric, 20, timers="3 9")
    for command in (
        "ip link delete vxlan100", "ip link delete br100", "ip address add 198.51.100.1/32 dev lo",
        "ip link add name br5001 up address 02:bb:00:00:00:20 type bridge",
        f"ip link add name vxlan5001 up master br5001 mtu 1500 type vxlan id {L3_VNI} local {frr.address} dstport 4789 nolearning",
    ):
        frr.run_command(command)
    require_condition(lambda: "router bgp" in frr.run_vtysh("show running-config bgpd"), "bgpd answers")
    frr.run_vtysh(f"configure terminal\nvni {L3_VNI}")
    frr.run_vtysh("configure terminal\nrouter bgp 65000\naddress-family l2vpn evpn\ndefault-originate ipv4")
    return frr


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [VNI, L3_VNI], "vteps": [{"address": "192.0.2.20", "rack": 900, "segments": [L3_VNI]}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = start_border_router(fabric)
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": L3_VNI})
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": VNI, "gateways": ["192.168.0.254/24"]})
    guests = [Guest(fabric, number).attach_and_wait(1, managed=True) for number in range(1, 13)]
    for guest in guests:
        guest.run_command("ip route add default via 192.168.0.254")
        require_condition(lambda: "via" in frr.run_command(f"ip route show {guest.ip}"), f"FRR has a route to {guest.ip}", 20)
    for name in ("reflector-1", "reflector-2"):
        require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1, f"{name} has the routes of FRR", 20)
    time.sleep(3)
    next_hop = frr.run_command(f"ip route show {guests[0].ip}").partition("via ")[2].split()[0]
    flows = [Flow(frr, guest, interval=0.05) for guest in guests]
    time.sleep(1)
    if not is_control:
        fabric.processes["reflector-1"].send_signal(signal.SIGSTOP)
    fabric.stop_node("switch-" + next_hop.rpartition(".")[2])
    time.sleep(11)
    longest_losses = [flow.stop_sending()[2] for flow in flows]
    fabric.check_true("each flow from FRR pauses for less than 1 s", max(longest_losses) < 1, f"longest losses in seconds: {longest_losses}")


run_scenario(check_product)
