#!/usr/bin/env python3
"""A migrating guest gets a switch's reply to the ARP request that it has sent after "vm pause". --control leaves out the pause."""
from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    owner = Guest(fabric, 10).attach_and_wait(3)
    source, destination = InterfaceGuest(fabric, 20, "vm1", has_ipv4=False), InterfaceGuest(fabric, 20, "vm2", has_ipv4=False)
    source.attach_and_wait(1, managed=True)
    fabric.require_vm_state(1, source.mac, "durable")
    request = encode_frame(BROADCAST_MAC, source.mac, 0x0806, encode_arp(1, source.mac, source.ip, owner.ip))
    reply = encode_arp(2, owner.mac, owner.ip, source.ip, source.mac)

    def get_answer_count():
        return fabric.get_status("switch-1")["detail"]["counters"]["arp_answered"]

    require_condition(lambda: source.send_frame(request) or get_answer_count() > 0, "switch-1 answers for the owner")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2)
    captures, answer_count = [guest.open_packet_socket() for guest in (source, destination)], get_answer_count()
    if not is_control:
        fabric.run_vm_command("pause", 1, source.mac)
    require_condition(lambda: source.send_frame(request) or get_answer_count() > answer_count, "switch-1 answers the request")
    fabric.run_vm_command("activate", 2, source.mac)
    fabric.require_vm_state(2, source.mac, "durable")
    has_reply = any(reply in frame for capture in captures for frame in receive_all(capture, 1))
    fabric.check_equal("either device gets the reply", has_reply, True)


run_scenario(check_product)
