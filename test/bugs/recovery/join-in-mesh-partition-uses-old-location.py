#!/usr/bin/env python3
"""C15, B3, B4: a switch that joins a tenant segment uses no record older than that of a reflector in session with it.

reflector-1 loses its paths to reflector-2 and to switch-2, the switch of rack 2. VMs then move from rack 1 to rack 2.
3 s later switch-3, which reaches both reflectors, joins their tenant segments. Its TCP segments to reflector-2 are
lost for 50 ms at each join, which makes the stale interval long enough to sample. --control has no partition.
"""
import time

from harness.fabric import format_ip, format_mac, run_scenario
from harness.system import require_condition

VNIS = range(101, 106)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, reflector_count=2)
    for name in ("reflector-2", "switch-2"):
        fabric.configs[name]["site"] = 1
    fabric.start_nodes()
    mac = format_mac(1)
    for vni in VNIS:
        fabric.attach_durable_vm(1, 1, vni, managed=True)
    rules = []
    if not is_control:
        near, far = fabric.get_ip("reflector-1"), "{" + fabric.get_ip("reflector-2") + "," + fabric.get_ip("switch-2") + "}"
        rules = [f"ip saddr {near} ip daddr {far}", f"ip saddr {far} ip daddr {near}"]
    fabric.set_drop_rules(rules)
    time.sleep(3)
    for vni in VNIS:
        fabric.attach_vm(**{**fabric.detach_vm(1, mac, vni=vni, migration=True), "rack": 2})
        require_condition(lambda: fabric.get_vm_state(2, mac, vni) == "durable", f"the move in VNI {vni} is durable")
    time.sleep(3)

    for vni in VNIS:
        fabric.set_drop_rules(rules + [f"ip saddr {fabric.get_ip('switch-3')} ip daddr {fabric.get_ip('reflector-2')} ip protocol tcp"])
        fabric.attach_vm(3, vni=vni, mac=format_mac(2), ip=format_ip(2), managed=True)
        time.sleep(0.05)
        fabric.set_drop_rules(rules)
        stale_times, deadline = [], time.monotonic() + 3
        while (rack := fabric.get_rack(mac, "switch-3", vni)) != 2 and time.monotonic() < deadline:
            if rack == 1:
                stale_times.append(time.monotonic())
        duration = stale_times[-1] - stale_times[0] if stale_times else 0
        fabric.check_true(f"VNI {vni}: switch-3 never has the old rack", not stale_times and rack == 2,
                          f"{len(stale_times)} answers with rack 1 during {duration * 1000:.0f} ms, then rack {rack}")
        time.sleep(1)


run_scenario(check_product)
