#!/usr/bin/env python3
"""S1, H11, H12: a restarted rack process does not give a running VM's interface to a failed VM that had its name."""
import socket
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import run_command

OTHER_VNI = 200
TOKEN = b"payload of VNI 100"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    first_peer = Guest(fabric, 10).attach_and_wait(2)
    second_peer = Guest(fabric, 11)
    second_peer.attach_to(2, vni=OTHER_VNI, ip=second_peer.ip)
    crashed = InterfaceGuest(fabric, 20, "vnet0").attach_and_wait(1, managed=True)
    if first_peer.count_ping_replies(crashed.ip, 3) == 0:
        raise RuntimeError("the guest of VNI 100 does not answer")
    run_command("ip link del vnet0")
    fabric.require_vm_state(1, crashed.mac, "failed")
    # The trigger: the hypervisor gives the free name to a VM of another tenant segment.
    running = InterfaceGuest(fabric, 30, "vnet1" if is_control else "vnet0")
    running.attach_to(1, vni=OTHER_VNI, ip=running.ip, managed=True)
    fabric.require_vm_state(1, running.mac, "durable", OTHER_VNI)
    if second_peer.count_ping_replies(running.ip, 3) == 0:
        raise RuntimeError("the guest of VNI 200 does not answer before the restart")

    fabric.restart_node("rack-1")
    time.sleep(1.5)
    capture, sender = running.open_packet_socket(), first_peer.open_udp_socket()
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    for _ in range(10):
        sender.sendto(TOKEN, ("192.168.0.255", 9000))
        sender.sendto(TOKEN, (crashed.ip, 9000))
    fabric.check_equal("frames of VNI 100, of 20, that the guest of VNI 200 gets", sum(TOKEN in frame for frame in receive_all(capture, 0.5)), 0)
    fabric.check_equal("replies to 10 pings within VNI 200", second_peer.count_ping_replies(running.ip), 10)
    fabric.check_equal("state of the running VM", fabric.get_vm_state(1, running.mac, OTHER_VNI), "durable")
    state = fabric.get_vm_state(1, crashed.mac)
    fabric.check_true("state of the crashed VM", state in ("failed", None), f"expected failed or None, got {state}")


run_scenario(check_product)
