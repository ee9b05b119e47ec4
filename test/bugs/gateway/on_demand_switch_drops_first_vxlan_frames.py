#!/usr/bin/env python3
"""A switch with import: on_demand delivers the first frames of a third-party switch (L18, X9).

A VM migrates to another rack. Two seconds later a VTEP with a type 3 route sends it 5 frames. The switch has not looked up the flooded
racks of the tenant segment yet, takes that miss for an absence, and counts the frames as segment_denied.
--control uses import: local.
"""
import os
import time

from harness.fabric import format_ip, format_mac, run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, receive_all
from harness.speaker import Speaker, describe_vtep
from harness.system import require_condition
from harness.testbed import VNI
from harness.thirdparty import enable_vxlan, encode_vxlan, open_vtep_socket

FRAME_COUNT = 5


def count_deliveries(vtep_socket, guest, switch_address):
    receiver, token = guest.open_packet_socket(), os.urandom(50)
    for _ in range(FRAME_COUNT):
        vtep_socket.sendto(encode_vxlan(encode_frame(guest.mac, format_mac(21), 0x88B5, token)), (switch_address, 4789))
    return sum(token in frame for frame in receive_all(receiver, 1))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, gateway={"segments": [VNI], "vteps": [describe_vtep(21)]})
    enable_vxlan(fabric)
    fabric.update_configs("switch", **{"import": "local" if is_control else "on_demand"})
    # The tenant segment exceeds the default lookup_threshold.
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, "mac": format_mac(number), "ip": format_ip(number), "managed": True} for number in range(1000, 6000)]
    fabric.start_nodes()
    require_condition(lambda: fabric.get_status("reflector-1")["addresses"] >= 5000, "the reflector has every VM", 20)
    vtep_socket = open_vtep_socket(21)
    Speaker(21).advertise_flooding()
    guest = Guest(fabric, 1).attach_and_wait(1, managed=True)
    require_condition(lambda: count_deliveries(vtep_socket, guest, "10.0.0.1") == FRAME_COUNT, "the VTEP reaches the VM in rack 1")
    guest.migrate_to(2)
    fabric.require_vm_state(2, guest.mac, "durable")
    time.sleep(2)
    fabric.check_equal("first frames at the VM in rack 2", count_deliveries(vtep_socket, guest, "10.0.0.2"), FRAME_COUNT)
    fabric.check_equal("segment_denied of switch-2", fabric.get_status("switch-2")["detail"]["drops"]["segment_denied"], 0)
    fabric.check_equal("later frames at the VM in rack 2", count_deliveries(vtep_socket, guest, "10.0.0.2"), FRAME_COUNT)


run_scenario(check_product)
