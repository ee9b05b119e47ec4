#!/usr/bin/env python3
"""Another program's tc filter with priority 1 gives no frame of a durable guest to the host.

--control adds the filter without a priority, so the kernel puts it at 49152, after the redirection.
"""
import socket
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition, run_command

DATAGRAM_COUNT, REPAIR_TIMEOUT_SECONDS = 20, 3


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    require_condition(lambda: client.count_ping_replies(guest.ip, 2) == 2, "the guest answers pings")
    run_command(f"tc filter add dev vm1 parent ffff: protocol all {'' if is_control else 'prio 1'} u32 match u32 0 0 flowid :1")
    time.sleep(REPAIR_TIMEOUT_SECONDS)

    host_receiver, sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), guest.open_udp_socket(0, guest.ip)
    host_receiver.bind(("0.0.0.0", 7001))
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"tenant payload", ("255.255.255.255", 7001))
    fabric.check_equal("datagrams of the guest that the host's stack gets", len(receive_all(host_receiver, 0.5)), 0)
    reply_count, state = client.count_ping_replies(guest.ip, 5), fabric.get_vm_state(1, guest.mac)
    fabric.check_true("the guest is reachable, or is not durable", reply_count > 0 or state != "durable",
                      f"{reply_count} of 5 replies, state {state}, settled {fabric.get_status('rack-1')['settled']}")


run_scenario(check_product)
