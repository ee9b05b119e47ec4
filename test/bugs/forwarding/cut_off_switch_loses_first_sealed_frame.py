#!/usr/bin/env python3
"""Switches that reach no reflector deliver their first frames for an idle switch that has restarted.

--control sets `sealing: off`.
"""
from harness.deployment import require_condition, run_scenario
from harness.frames import encode_frame
from harness.guests import receive_all
from harness.routed import attach_guest

# The isolation check of the restarted switch renews its keys with 8 others, so more than those are cut off.
CUT_OFF_NUMBERS = range(3, 23)


def check_product(fabric, is_control):
    # Every switch has a sibling, which takes its background echoes.
    racks = {1: [1], 2: [1, 2], **{number: [number, 3 + (number - 2) % len(CUT_OFF_NUMBERS)] for number in CUT_OFF_NUMBERS}}
    fabric.build_inventory(racks, **({"sealing": "off"} if is_control else {}))
    fabric.start_fabric()
    guest, neighbor, *clients = (attach_guest(fabric, 10 + rack, rack, 101) for rack in racks)
    receiver = guest.open_packet_socket()

    def count_delivered(sources, payload, timeout):
        frames = [encode_frame(guest.mac, source.mac, 0x88B5, payload.ljust(46)) for source in sources]
        for source, frame in zip(sources, frames):
            source.send_frame(frame)
        return len(set(frames) & set(receive_all(receiver, timeout)))

    fabric.partition_nodes([f"leaf-{number}" for number in CUT_OFF_NUMBERS], fabric.list_nodes("reflectors"))
    for number in CUT_OFF_NUMBERS:
        fabric.wait_for_closed_sessions(number)
    require_condition(lambda: count_delivered(clients, b"cut off", 1) == len(clients), "the frames of all cut-off switches arrive")
    fabric.stop_nodes("leaf-1")
    fabric.start_nodes("leaf-1")
    require_condition(lambda: count_delivered([neighbor], b"restarted", 0.2), "a frame passes the restarted leaf-1")
    fabric.check_equal("frames of the cut-off switches that arrive", count_delivered(clients, b"first", 2), len(clients))


run_scenario(check_product)
