#!/usr/bin/env python3
"""A guest that saturates its host's uplink does not fail the rack's links, if the underlay gives DSCP CS6 its own queue.

The uplink of rack 1 has 20 Mbit/s, and its guest offers 60 Mbit/s. With --control, the priority queue also takes packets to the BFD port.
"""
import json
import socket
import struct
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import run_command, start_thread
from harness.thirdparty import Flow

RACK_ADDRESS, SWITCH_BFD_PORT, CS6 = "127.0.2.1", 1801, 0xC0
OFFERED_BITS_PER_SECOND, PAYLOAD_SIZE, DURATION = 60e6, 1300, 10


def limit_uplink(fabric):
    run_command("tc qdisc add dev lo root handle 1: htb")
    for class_id, rate in ("1:1", "2mbit"), ("1:2", "20mbit"):
        run_command(f"tc class add dev lo parent 1: classid {class_id} htb rate {rate}")
        run_command(f"tc qdisc add dev lo parent {class_id} pfifo limit 50")
    prefix = f"tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {RACK_ADDRESS}/32"
    run_command(f"{prefix} match ip dsfield {CS6:#x} 0xfc flowid 1:1")
    if fabric.is_control:
        run_command(f"{prefix} match ip dport {SWITCH_BFD_PORT} 0xffff flowid 1:1")
    run_command(f"{prefix} flowid 1:2")


def capture_type_of_service():
    """Return the values of the IPv4 TOS field of BFD and BGP packets."""
    values = {"BFD": set(), "BGP": set()}
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800)) as capture:
        deadline = time.monotonic() + 1.5
        while time.monotonic() < deadline:
            packet = capture.recv(64)
            ports = struct.unpack("!HH", packet[20:24])
            if packet[9] == socket.IPPROTO_UDP and ports[1] == SWITCH_BFD_PORT:
                values["BFD"].add(packet[1])
            elif packet[9] == socket.IPPROTO_TCP and 1790 in ports:
                values["BGP"].add(packet[1])
    return values


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3]})
    fabric.start_nodes()
    heavy, quiet, remote = (Guest(fabric, number).attach_and_wait(rack) for number, rack in ((1, 1), (2, 1), (3, 2)))
    print("TOS values:", capture_type_of_service())
    run_command("ip link set lo gso_max_segs 1")
    limit_uplink(fabric)
    sink, sender = remote.open_udp_socket(9000), heavy.open_udp_socket()
    inbound = Flow(remote, quiet)
    time.sleep(1)
    start = time.monotonic()

    def send_load():
        sent_count = 0
        while (elapsed := time.monotonic() - start) < DURATION:
            while sent_count < elapsed * OFFERED_BITS_PER_SECOND / 8 / PAYLOAD_SIZE:
                sender.sendto(bytes(PAYLOAD_SIZE), (remote.ip, 9000))
                sent_count += 1
            time.sleep(0.0005)

    start_thread(send_load)
    hop_counts = []
    while time.monotonic() - start < DURATION:
        hop_counts.append(len(fabric.get_next_hops("switch-3", 1)))
        time.sleep(0.02)
    lost_count, _, longest_loss = inbound.stop_sending()
    sink.close()
    received_bytes = json.loads(remote.run_command("ip -s -j link show eth0"))[0]["stats64"]["rx"]["bytes"]
    print(f"the uplink has delivered {8 * received_bytes / DURATION / 1e6:.1f} Mbit/s")
    fabric.check_true("next hops of rack 1", min(hop_counts) == 2,
                      f"expected 2 throughout, got fewer in {100 * sum(count < 2 for count in hop_counts) // len(hop_counts)}% of {DURATION} s, "
                      f"and none in {100 * hop_counts.count(0) // len(hop_counts)}%")
    fabric.check_true("another guest's inbound flow, which is not congested", lost_count == 0, f"lost {lost_count} of {len(inbound.send_times)}, for up to {longest_loss} s")


run_scenario(check_product)
