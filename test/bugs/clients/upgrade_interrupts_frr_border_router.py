#!/usr/bin/env python3
"""O35: VMs keep their traffic during the upgrade in two halves.

An FRR border router has a gateway in each half, and 'deploy check-halves' accepts the division. From the restart of the first half's
gateway in step 3 until that gateway serves again, 3.3 s in this small fabric, no packet of FRR reaches a VM.

Cause: the gateways of 0.4 export no anchor routes, so FRR 8.4 deletes the Router's MACs of the second half when its best paths change
(journal/bugs/gateway-restart-disconnects-frr-border-router.md). Step 1 must accept one order of the halves, and that must keep the traffic.
--control tries only reflector-2, whose routes FRR does not prefer, in the first half.
"""
import os
import signal
import subprocess
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.testbed import VNI
from harness.thirdparty import Flow, FRRSwitch, build_underlay

L3_VNI = 5001


def start_border_router(fabric):
    """Return FRR at 192.0.2.20 with L3_VNI instead of the tenant segment. It advertises a default route."""
    frr = FRRSwitch(fabric, 20)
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
    current, previous = fabric.binary, os.path.abspath(os.environ["EVPN_RELEASE_0_4"])

    def run_evpn(binary, arguments, name):
        subprocess.run([binary, *arguments.split(), "--admin", fabric.get_socket_path(name)], check=True)

    def is_accepted(reflector):
        return subprocess.run([current, "deploy", "check-halves", reflector, "switch-1", "--admin", fabric.directory]).returncode == 0

    def check_flow(steps, flow):
        time.sleep(3)
        lost_count, _, longest_loss = flow.stop_sending()
        fabric.check_true(f"steps {steps} interrupt the flow from FRR for less than 1 s", longest_loss < 1, f"{lost_count} lost, for up to {longest_loss} s")

    def upgrade_node(name):
        fabric.stop_node(name, signal.SIGTERM)
        fabric.start_node(name)
        require_condition(lambda: fabric.has_status(name), f"{name} answers")

    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [VNI, L3_VNI], "vteps": [{"address": "192.0.2.20", "rack": 900, "segments": [L3_VNI]}]})
    build_underlay(fabric)
    fabric.binary = previous
    fabric.start_nodes()
    fabric.binary = current
    frr = start_border_router(fabric)
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": L3_VNI})
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": VNI, "gateways": ["192.168.0.254/24"]})
    guest = Guest(fabric, 1).attach_and_wait(1, managed=True)
    guest.run_command("ip route add default via 192.168.0.254")
    for name in ("reflector-1", "reflector-2"):
        require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1, f"{name} has the routes of FRR", 20)
    require_condition(lambda: "via" in frr.run_command(f"ip route show {guest.ip}"), "FRR has a route to the VM", 20)
    time.sleep(3)
    reflectors = ["reflector-1", "reflector-2"]
    if is_control or not is_accepted(reflectors[0]):
        reflectors.reverse()
    fabric.check_true("step 1 accepts one order of the halves", is_accepted(reflectors[0]), f"{reflectors[0]} is first")

    flow = Flow(frr, guest, interval=0.02)
    run_evpn(previous, "drain switch-1", "switch-1")
    upgrade_node("switch-1")
    time.sleep(2)
    upgrade_node(reflectors[0])
    run_evpn(current, "deploy ready", "switch-1")
    check_flow("2 and 3", flow)

    flow = Flow(frr, guest, port=7001, interval=0.02)
    run_evpn(current, "undrain switch-1", "switch-1")
    run_evpn(previous, "drain --force switch-2", "switch-2")
    upgrade_node("switch-2")
    upgrade_node(reflectors[1])
    run_evpn(current, "undrain switch-2", "switch-2")
    fabric.wait_until_settled(*fabric.configs)
    check_flow("4 and 5", flow)


run_scenario(check_product)
