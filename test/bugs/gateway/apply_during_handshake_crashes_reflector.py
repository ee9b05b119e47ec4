#!/usr/bin/env python3
"""A peer that config apply removes during its OPEN exchange gets no session, and the reflector keeps running (S5, O17).

The reflector's OPEN to switch-2 is lost once, and config apply removes switch-2 before TCP retransmits it.
Before that, a standard speaker's prefix is removed from allow between its OPEN and its KEEPALIVE.
--control applies both changes after the handshakes.
"""
import socket
import time

from harness.fabric import run_scenario
from harness.speaker import Speaker, encode_mac_route
from harness.system import require_condition, run_command, wait_until
from harness.thirdparty import apply_nftables


def check_speaker(fabric):
    class DelayedSpeaker(Speaker):
        def send_message(self, message_type, body):
            if message_type == 4 and not fabric.is_control:
                self.socket.recv(19, socket.MSG_PEEK)
                remove_prefix()
            super().send_message(message_type, body)

    def remove_prefix():
        fabric.configs["reflector-1"]["allow"] = ["127.0.3.31/32"]
        fabric.apply_config("reflector-1")

    observer, route = Speaker(31), encode_mac_route("192.0.2.30", "02:00:00:00:05:05")
    try:
        speaker = DelayedSpeaker(30)
        if fabric.is_control:
            remove_prefix()
        time.sleep(1)
        speaker.advertise_routes(route)
    except (OSError, RuntimeError) as error:
        print(f"the speaker's session ended: {error}")
    fabric.check_equal("a route of the speaker outside allow is reflected", bool(wait_until(lambda: observer.get_route(route), 1)), False)


def check_switch(fabric):
    fabric.stop_node("switch-2")
    if not fabric.is_control:
        apply_nftables("""table inet fault {
            chain input { type filter hook input priority 0; ip saddr 127.0.0.1 ip daddr 127.0.1.2 tcp flags & psh != 0 counter drop
                ip saddr 127.0.0.1 ip daddr 127.0.1.2 meta l4proto udp drop; }
        }""")
    fabric.start_node("switch-2")
    if fabric.is_control:
        fabric.wait_until_settled("switch-2")
    else:
        require_condition(lambda: "packets 0 " not in run_command("nft list table inet fault"), "the reflector sends its OPEN")
    del fabric.configs["reflector-1"]["switches"][1]
    fabric.apply_config("reflector-1")
    if not fabric.is_control:
        run_command("nft delete table inet fault")
    wait_until(lambda: fabric.processes["reflector-1"].poll() is not None, 3)
    log = fabric.read_log("reflector-1")
    if "panic" in log:
        print(log[log.index("panic"):][:700])
    fabric.check_equal("exit status of the reflector", fabric.processes["reflector-1"].poll(), None)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]})
    fabric.start_nodes()
    check_speaker(fabric)
    check_switch(fabric)


run_scenario(check_product)
