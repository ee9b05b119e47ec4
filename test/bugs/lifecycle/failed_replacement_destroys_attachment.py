#!/usr/bin/env python3
"""H4, H5: an attach with a higher sequence replaces the attachment, or fails and leaves it running."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20).attach_and_wait(1, managed=True)
    if not is_control:
        guest.run_command("ip link set eth0 mtu 1500")
    if client.count_ping_replies(guest.ip) < 8:
        raise RuntimeError("the guest does not answer before the second attach")
    try:
        guest.attach_to(1, ip=guest.ip, managed=True, sequence=str(time.time_ns() + 10**9))
    except RuntimeError as error:
        print(f"attach: {error}")
    time.sleep(2)
    fabric.check_equal("rack 1 hosts the VM", fabric.get_vm_state(1, guest.mac) is not None, True)
    reply_count = client.count_ping_replies(guest.ip)
    fabric.check_true("replies to 10 pings", reply_count >= 8, reply_count)


run_scenario(check_product)
