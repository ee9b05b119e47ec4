#!/usr/bin/env python3
"""B3, C14: two 'evpn vm migrate' commands in quick succession, 1 to 2 and 2 to 3, leave the VM in one rack."""
import signal
import subprocess
import time

from harness.fabric import run_scenario
from harness.system import require_condition

MAC, SAMPLE_COUNT = "02:00:00:00:01:14", 100


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    fabric.attach_vm(1, mac=MAC, ip="192.168.0.20", managed=True)
    fabric.require_vm_state(1, MAC, "durable")
    # A paused switch makes the attach in rack 2 wait for its answer until BFD fails the link.
    fabric.processes["switch-3"].send_signal(signal.SIGSTOP)
    first = subprocess.Popen(fabric.build_vm_command("migrate", 1, MAC, to_rack=2), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if is_control:
        first.wait()
    require_condition(lambda: fabric.get_vm_state(2, MAC) is not None, "rack 2 hosts the VM")
    departed = fabric.call_api("rack-2", "vm/detach", {"rack": 2, "vni": 100, "mac": MAC, "migration": True})
    fabric.attach_vm(**{**departed, "rack": 3})
    print(f"first migrate: {first.communicate()[0].strip()}")
    fabric.processes["switch-3"].send_signal(signal.SIGCONT)
    time.sleep(1)
    fabric.check_equal("racks that host the VM", [rack for rack in (1, 2, 3) if fabric.get_vm_state(rack, MAC) not in (None, "superseded")], [3])
    stale_count = 0
    for _ in range(SAMPLE_COUNT):
        stale_count += fabric.get_rack(MAC) != 3
        time.sleep(0.1)
    fabric.check_equal(f"samples of {SAMPLE_COUNT} with an older location", stale_count, 0)


run_scenario(check_product)
