#!/usr/bin/env python3
"""S1, H11, H12: a restarted rack process does not give a failed port the device of another tenant's VM with the same name."""
import signal
import socket
import time

from harness.frames import BROADCAST_MAC, encode_frame
from harness.guests import Guest, receive_all
from harness.recovery import run_scenario
from harness.system import require_condition, run_command

OLD_MAC, NEW_MAC, OTHER_VNI = "02:00:00:00:02:01", "02:00:00:00:02:02", 200


def create_device(name, mac):
    run_command(f"ip tuntap add {name} mode tap")
    run_command(f"ip link set {name} address {mac} mtu 1390 up")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    sender, other_sender = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 11)
    other_sender.attach_to(2, vni=OTHER_VNI, managed=True)

    create_device("tap0", OLD_MAC)
    fabric.attach_vm(1, tap="tap0", managed=True)
    fabric.wait_until_durable(1, OLD_MAC)
    run_command("ip link del tap0")
    require_condition(lambda: fabric.get_state(1, OLD_MAC) == "failed", "the port of VNI 100 is failed")

    name = "tap1" if is_control else "tap0"
    create_device(name, NEW_MAC)
    fabric.attach_vm(1, vni=OTHER_VNI, tap=name, managed=True)
    fabric.wait_until_durable(1, NEW_MAC, vni=OTHER_VNI)

    fabric.stop_node("rack-1", signal.SIGTERM)
    fabric.start_node("rack-1")
    require_condition(lambda: fabric.has_status("rack-1", "serving"), "rack-1 serves")
    time.sleep(4)
    receiver = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    receiver.bind((name, 0x88B6))
    for destination in BROADCAST_MAC, OLD_MAC:
        sender.open_packet_socket().send(encode_frame(destination, sender.mac, 0x88B6, b"VNI 100"))
    other_sender.open_packet_socket().send(encode_frame(NEW_MAC, other_sender.mac, 0x88B6, b"VNI 200"))
    payloads = [frame[14:21].decode() for frame in receive_all(receiver, 1)]
    fabric.check_equal("frames at the guest of VNI 200", payloads, ["VNI 200"])
    states = {vm["vni"]: vm["state"] for vm in fabric.call_api("rack-1", "vm/list")}
    fabric.check_equal("state of the port of VNI 100", states.get(100, "failed"), "failed")
    fabric.check_equal("state of the port of VNI 200", states.get(OTHER_VNI), "durable")


run_scenario(check_product)
