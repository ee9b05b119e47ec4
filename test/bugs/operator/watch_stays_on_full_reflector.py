#!/usr/bin/env python3
"""A watcher uses another reflector if the one that it selects already serves 256 streams (A6, A7).

300 'evpn watch' processes follow three reflectors, 100 each. Two reflectors stop, as with their site, and start again. 256 watchers
move to the third. The other 44 are refused there, and never try the two that have returned, which serve no stream.
--control runs 240 watchers.
"""
import collections
import re
import signal
import time

from harness.fabric import run_scenario
from harness.system import require_condition, wait_until

REFLECTORS = ("reflector-1", "reflector-2", "reflector-3")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=3)
    fabric.start_nodes()
    names = [f"watch-{index}" for index in range(240 if is_control else 300)]
    command = [fabric.binary, "watch", "--json", "--timeout", "20s"]
    for reflector in REFLECTORS:
        command += ["--admin", fabric.get_socket_path(reflector)]
    for name in names:
        fabric.start_process(name, command)
        require_condition(lambda: "watching" in fabric.read_log(name), f"{name} has listed", 20)
    counts = collections.Counter(re.search(r"watching (\S+)", fabric.read_log(name)).group(1) for name in names)
    print("streams per reflector:", dict(counts))

    def list_silent_watchers(mac):
        return [name for name in names if mac not in fabric.read_log(name)]

    first_mac = fabric.attach_durable_vm(1, 1, managed=True)
    require_condition(lambda: not list_silent_watchers(first_mac), "every watcher prints the first VM")
    fabric.stop_nodes(*REFLECTORS[:2], signal_number=signal.SIGTERM)
    time.sleep(5)
    for reflector in REFLECTORS[:2]:
        fabric.start_node(reflector)
    fabric.wait_until_settled(*REFLECTORS)
    second_mac = fabric.attach_durable_vm(1, 2, managed=True)
    wait_until(lambda: not list_silent_watchers(second_mac), 20, 0.5)
    silent_names = list_silent_watchers(second_mac)
    if silent_names:
        print(fabric.read_log(silent_names[0]))
    fabric.check_equal("watchers that lack a new VM 20 s after every reflector has settled", len(silent_names), 0)


run_scenario(check_product)
