#!/usr/bin/env python3
"""P7, C36: only a flood causes drops, and a delay costs only time.

A switch is paused while one guest sends a single burst that fills 85% of the switch's receive buffer. The kernel drops nothing, and
no other guest sends. The switch resumes, and drops a part of the burst. 0.4 forwards all of it.
Cause: usage.isQueueTooLong (internal/link/shedding/shedding.go) drops from maxBufferUsage on without minOverloadTime, although
nothing arrives any more. --control fills 60%.
"""
import re
import signal
import socket
import time

from harness.fabric import run_scenario
from harness.guests import Guest, receive_all
from harness.system import require_condition, run_command

SO_RCVBUFFORCE, BATCH_SIZE, MAX_DATAGRAM_COUNT = 33, 100, 20000


def read_buffer_state():
    """Return the used fraction of the receive buffer of switch-1, and the kernel's drop count."""
    used, size, drop_count = re.search(r"skmem:\(r(\d+),rb(\d+),.*,d(\d+)\)", run_command("ss -uamn src 127.0.1.1:1800")).groups()
    return int(used) / int(size), int(drop_count)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    source, destination = Guest(fabric, 10).attach_and_wait(1, managed=True), Guest(fabric, 11).attach_and_wait(2, managed=True)
    require_condition(lambda: source.count_ping_replies(destination.ip, 3) == 3, "the guests reach each other")
    source.run_command("ip link set eth0 txqueuelen 20000")
    sender, receiver = source.open_udp_socket(), destination.open_udp_socket(9000)
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 100 << 20)

    def send_burst(count):
        """Return the result of read_buffer_state at the end of the pause, and the number of delivered datagrams."""
        time.sleep(2)
        fabric.processes["switch-1"].send_signal(signal.SIGSTOP)
        for number in range(1, count + 1):
            sender.sendto(bytes(1300), (destination.ip, 9000))
            if number % BATCH_SIZE == 0:
                time.sleep(0.0005)
        time.sleep(0.01)
        state = read_buffer_state()
        fabric.processes["switch-1"].send_signal(signal.SIGCONT)
        return *state, len(receive_all(receiver, 1.5))

    # The memory per datagram depends on the batching of the rack process, so each attempt corrects the count.
    count, expected_usage, former_drop_count = 2000, 0.6 if is_control else 0.85, 0
    for _ in range(20):
        usage, drop_count, delivered_count = send_burst(count)
        print(f"{count} datagrams fill {usage:.0%} of the buffer, and {delivered_count} arrive")
        if abs(usage - expected_usage) < 0.06 and drop_count == former_drop_count:
            fabric.check_equal("delivered datagrams", delivered_count, count)
            return
        count, former_drop_count = min(MAX_DATAGRAM_COUNT, int(count * expected_usage / max(usage, 0.1))), drop_count
    raise RuntimeError(f"no burst has filled {expected_usage:.0%} of the buffer")


run_scenario(check_product)
