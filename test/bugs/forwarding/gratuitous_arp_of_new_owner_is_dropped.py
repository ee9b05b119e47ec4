#!/usr/bin/env python3
"""H17: when a new VM takes a deleted VM's IP, a client's neighbor cache is corrected, also after the client has migrated."""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6], 4: [7, 8]})
    fabric.start_nodes()
    client, former = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 20).attach_and_wait(1, managed=True)
    if client.count_ping_replies(former.ip) < 9:
        raise RuntimeError("the former owner does not answer")
    if not is_control:
        # The trigger: the client migrates to switches that have not answered an ARP request of its tenant segment.
        fabric.run_vm_command("migrate", 3, client.mac, to_rack=4)
    time.sleep(2)
    # Linux keeps a confirmed entry for 15 to 45 s. This makes the result independent of that random time.
    client.run_command(f"ip neighbor replace {former.ip} lladdr {former.mac} dev eth0 nud reachable")
    former.detach_from_rack()
    time.sleep(1.5)
    owner = Guest(fabric, 30, has_ipv4=False)
    owner.ip = former.ip
    owner.run_command(f"ip address add {owner.ip}/24 dev eth0")
    owner.attach_and_wait(2, managed=True)
    for _ in range(5):
        owner.send_frame(encode_frame(BROADCAST_MAC, owner.mac, 0x806, encode_arp(1, owner.mac, owner.ip, owner.ip)))
        time.sleep(0.4)
    entry = client.run_command(f"ip neighbor show {owner.ip}").strip()
    fabric.check_true("the client's entry after 5 gratuitous ARPs", owner.mac in entry, f"expected {owner.mac}, got {entry}")
    fabric.check_equal("replies to 30 pings", client.count_ping_replies(owner.ip, 30), 30)


run_scenario(check_product)
