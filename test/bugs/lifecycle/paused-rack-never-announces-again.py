#!/usr/bin/env python3
"""C32, H14: after a rack process resumes from a pause that outlasts address_timeout, its VMs are reachable again."""
import signal
import time

from harness.guests import Guest, measure_first_delivery
from harness.recovery import run_scenario
from harness.system import require_condition, wait_until


def check_product(fabric, is_control):
    # address_timeout only shortens the run. With its default, the pause must last 302 to 377 s.
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2, switch_settings={"address_timeout": "3s"})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(2)
    servers = {is_managed: Guest(fabric, 30 + is_managed).attach_and_wait(1, managed=is_managed) for is_managed in (True, False)}
    for server in servers.values():
        fabric.wait_until_durable(1, server.mac)
    time.sleep(6)
    if is_control:
        fabric.drop_packets("links", ["rack-1"], ["switch-1", "switch-2"])
    else:
        fabric.processes["rack-1"].send_signal(signal.SIGSTOP)
    time.sleep(8)
    if is_control:
        fabric.restore_packets("links")
    else:
        fabric.processes["rack-1"].send_signal(signal.SIGCONT)
    require_condition(lambda: len(fabric.get_next_hops("switch-3", 1)) == 2, "both links of rack 1 are next hops")
    wait_until(lambda: all(fabric.get_rack(server.mac, "switch-3") == 1 for server in servers.values()), 15)
    for is_managed, server in servers.items():
        fabric.check_equal(f"managed={is_managed}, {fabric.get_state(1, server.mac)}: rack on switch-3", fabric.get_rack(server.mac, "switch-3"), 1)
    for is_managed, server in servers.items():
        sender = client.open_udp_socket()
        sender.setblocking(False)

        def send_token(token):
            try:
                sender.sendto(token, (server.ip, 5000))
            except BlockingIOError:
                pass  # The socket's buffer is full of datagrams that wait for ARP.

        delay = measure_first_delivery(send_token, server.open_udp_socket(5000), 5)
        fabric.check_true(f"managed={is_managed}: a datagram from rack 2 arrives within 5 s", delay is not None, f"delay {delay}")


run_scenario(check_product)
