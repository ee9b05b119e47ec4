#!/usr/bin/env python3
"""O35: VMs keep their traffic during the upgrade in two halves.

Between steps 3 and 4 an IP passes to another guest. The drained switch of the first half gets no announcement, but the traffic of an
FRR border router. It finds the new owner only by its verification of the destinations in VXLAN, which runs at most every 5 s.
--control takes step 4 before the failover.
"""
import os
import signal
import subprocess
import time

from harness.border_router import start_fabric_with_border_router
from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import Flow

VIRTUAL_IP = "192.168.0.100"


def take_virtual_ip(guest):
    guest.run_command(f"ip address add {VIRTUAL_IP}/32 dev eth0")
    guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, VIRTUAL_IP, VIRTUAL_IP)))


def check_product(fabric, is_control):
    current, previous = fabric.binary, os.path.abspath(os.environ["EVPN_RELEASE_0_4"])

    def run_evpn(binary, arguments, name):
        subprocess.run([binary, *arguments.split(), "--admin", fabric.get_socket_path(name)], check=True)

    fabric.binary = previous
    frr, former_owner = start_fabric_with_border_router(fabric)
    fabric.binary = current
    new_owner = Guest(fabric, 2).attach_and_wait(1, managed=True)
    take_virtual_ip(former_owner)
    require_condition(lambda: "via" in frr.run_command(f"ip route show {VIRTUAL_IP}"), "FRR has a route to the virtual IP", 20)
    run_evpn(previous, "drain switch-1", "switch-1")
    for name in ("switch-1", "reflector-2"):
        fabric.stop_node(name, signal.SIGTERM)
        fabric.start_node(name)
        require_condition(lambda: fabric.has_status(name), f"{name} answers")
    run_evpn(current, "deploy ready", "switch-1")
    require_condition(lambda: "via 10.0.0.1 " in frr.run_command(f"ip route show {VIRTUAL_IP}"), "FRR routes the virtual IP to switch-1", 20)
    if is_control:
        run_evpn(current, "undrain switch-1", "switch-1")
        run_evpn(previous, "drain --force switch-2", "switch-2")
    earlier_flow = Flow(frr, former_owner, VIRTUAL_IP, interval=0.02)
    time.sleep(1)
    earlier_flow.stop_sending()
    former_owner.run_command(f"ip address delete {VIRTUAL_IP}/32 dev eth0")
    take_virtual_ip(new_owner)
    flow = Flow(frr, new_owner, VIRTUAL_IP, interval=0.02)
    time.sleep(8)
    longest_loss = flow.stop_sending()[2]
    fabric.check_true("the flow from FRR reaches the new owner", longest_loss < 7, f"after {longest_loss} s")
    fabric.check_true("the failover takes less than 1 s", longest_loss < 1, f"{longest_loss} s")


run_scenario(check_product)
