#!/usr/bin/env python3
"""Gateway reflectors keep running when the last records of a shared tenant segment are collected.

A guest with two IPv4 addresses is the only VM of tenant segment 100. It migrates to a third-party switch, which later withdraws
its routes. tombstone_retention and segment_hold_down are shortened, so that the collection takes seconds instead of 10 minutes.
A reflector that exits is started again, as by its systemd unit. --control gives the guest one IPv4 address.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route, encode_mobility
from harness.system import require_condition

REFLECTORS = ("reflector-1", "reflector-2")
SECOND_IP = "192.168.0.201"
OBSERVATION_SECONDS = 40


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    for name in REFLECTORS:
        fabric.configs[name]["tombstone_retention"] = "6s"
    for name in ("switch-1", "switch-2"):
        fabric.configs[name]["segment_hold_down"] = "300ms"
    fabric.start_nodes()
    speakers = [Speaker(20, reflector) for reflector in (1, 2)]
    for speaker in speakers:
        speaker.advertise_flooding()
    guest = Guest(fabric, 1).attach_and_wait(1, managed=True)
    if not is_control:
        guest.run_command(f"ip address add {SECOND_IP}/24 dev eth0")
        guest.open_packet_socket().send(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, SECOND_IP, SECOND_IP)))
    time.sleep(1)
    guest.detach_from_rack(migration=True)
    for speaker in speakers:
        speaker.advertise_routes(encode_mac_route(speaker.router_id, guest.mac, guest.ip), communities=encode_mobility(1))
    require_condition(lambda: fabric.get_rack(guest.mac) == 920, "the guest is behind the third-party switch")
    time.sleep(2)
    for speaker in speakers:
        speaker.close_connection()
    start, exit_times = time.monotonic(), {name: [] for name in REFLECTORS}
    while (elapsed := time.monotonic() - start) < OBSERVATION_SECONDS:
        for name in REFLECTORS:
            if fabric.processes[name].poll() is not None:
                exit_times[name].append(round(elapsed, 1))
                fabric.start_node(name)
        time.sleep(0.5)
    for name in REFLECTORS:
        print("".join(fabric.read_log(name).partition("panic")[1:])[:450])
        fabric.check_equal(f"seconds at which {name} exited", exit_times[name], [])


run_scenario(check_product)
