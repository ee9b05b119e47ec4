#!/usr/bin/env python3
"""K61: /v1/restart of a rack process loses no frame to or from its guests, and no link goes down. --control leaves out the restart."""
import threading

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import repeat_at_interval, require_condition

FRAME_COUNT, FRAME_INTERVAL = 100, 0.01


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 3], 2: [2]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(2)
    guests = [InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True), Guest(fabric, 21).attach_and_wait(1)]
    for guest in guests:
        require_condition(lambda: client.count_ping_replies(guest.ip, 2) == 2, f"{guest.ip} answers pings")
    flows = [(source.open_packet_socket(), target.open_packet_socket(), encode_frame(target.mac, source.mac, 0x88B5, b"payload"))
             for guest in guests for source, target in ((client, guest), (guest, client))]
    for _, receiver, _ in flows:
        # SO_RCVBUFFORCE
        receiver.setsockopt(1, 33, 8 << 20)
    sender = threading.Thread(target=repeat_at_interval, args=(FRAME_COUNT, FRAME_INTERVAL, lambda _: [source.send(frame) for source, _, frame in flows]))
    sender.start()
    if not is_control:
        fabric.call_api("rack-1", "restart")
        require_condition(lambda: fabric.read_log("rack-1").count("msg=started") == 2, "rack-1 has restarted")
    sender.join()
    for index, (_, receiver, frame) in enumerate(flows):
        fabric.check_equal(f"frames of flow {index} that arrive", receive_all(receiver, 0.5).count(frame), FRAME_COUNT)
    fabric.check_equal("link failures", sum(fabric.read_log(name).count('msg="link down"') for name in ("switch-1", "switch-3")), 0)
    for guest in guests:
        fabric.require_vm_state(1, guest.mac, "durable")


run_scenario(check_product)
