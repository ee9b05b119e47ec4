#!/usr/bin/env python3
"""H14: the probes of a migrated macvlan change no neighbor cache, and cause no packet to another guest.

The macvlan has rp_filter=2. Another guest has the other host address of its /30. --control sets rp_filter=0.
"""
import time

from harness.fabric import run_scenario
from harness.guest_devices import MacvlanGuest
from harness.guests import Guest, receive_all
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client, other_guest, guest = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 22).attach_and_wait(3), Guest(fabric, 20)
    container = MacvlanGuest(fabric, 21, guest)
    for device in "all", "eth0":
        container.set_sysctl(f"ipv4/conf/{device}/rp_filter", 0 if is_control else 2)
    guest.attach_and_wait(1, macs=[container.mac])
    require_condition(lambda: client.count_ping_replies(container.ip, 2) == 2, "the macvlan answers pings")
    # The neighbor probes that follow the pings end within 7 s.
    time.sleep(7)
    receiver = other_guest.open_packet_socket()
    fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
    error_count = sum(frame[12:14] == b"\x08\x00" and frame[23] == 1 and frame[34] == 3 for frame in receive_all(receiver, 3))
    fabric.check_equal(f"ICMP errors that {other_guest.ip} receives", error_count, 0)
    fabric.check_equal(f"the macvlan's neighbor entries for {other_guest.ip}", container.run_command(f"ip neighbor show {other_guest.ip}").splitlines(), [])


run_scenario(check_product)
