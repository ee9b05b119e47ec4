#!/usr/bin/env python3
"""H6, H12, C32: a VM has one location after the destination of 'evpn vm migrate' crashes and restarts."""
import signal
import subprocess
import time

from harness.fabric import run_scenario
from harness.system import require_condition

MAC, SAMPLE_COUNT = "02:00:00:00:01:14", 50


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    fabric.attach_vm(2, mac=MAC, ip="192.168.0.20", managed=True)
    fabric.require_vm_state(2, MAC, "durable")
    # A paused switch extends the interval between the saved attachment and the response.
    fabric.processes["switch-1"].send_signal(signal.SIGSTOP)
    migrate = subprocess.Popen(fabric.build_vm_command("migrate", 2, MAC, to_rack=1), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    require_condition(lambda: fabric.get_vm_state(1, MAC) is not None, "rack 1 hosts the VM")
    time.sleep(0.02)
    if is_control:
        migrate.wait()
    fabric.stop_node("rack-1")
    fabric.processes["switch-1"].send_signal(signal.SIGCONT)
    print(f"migrate: {migrate.communicate(timeout=40)[0].strip()}")
    if not is_control and migrate.returncode == 0:
        raise RuntimeError("the response preceded the crash")
    fabric.start_node("rack-1")
    require_condition(lambda: fabric.has_status("rack-1", "serving"), "rack-1 is serving")
    time.sleep(10)
    print(f"states in racks 1 and 2: {[fabric.get_vm_state(rack, MAC) for rack in (1, 2)]}")
    racks = [rack for rack in (1, 2) if fabric.get_vm_state(rack, MAC) not in (None, "superseded")]
    fabric.check_true("at most one rack has an active attachment", len(racks) <= 1, racks)
    locations = []
    for _ in range(SAMPLE_COUNT):
        locations.append(fabric.get_rack(MAC))
        time.sleep(0.1)
    fabric.check_true("the location is constant", len(set(locations)) == 1, {rack: locations.count(rack) for rack in set(locations)})


run_scenario(check_product)
