#!/usr/bin/env python3
"""B4, C18, C32: a managed VM that a restarted rack process restores is known to every switch of its tenant segment.

The process of rack 1 is down until its address has timed out and the tombstone is collected. switch-3 is paused from
just before that collection until the VM is durable again. --control does not pause switch-3.
"""
import signal
import time

from harness.fabric import format_ip, format_mac, run_scenario
from harness.system import require_condition, wait_until

RETENTION_SECONDS = 8
BACKGROUND_VM_COUNT = 20000


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.update_configs("reflector", tombstone_retention=f"{RETENTION_SECONDS}s")
    for name in ("switch-1", "switch-2"):
        fabric.configs[name]["address_timeout"] = "2s"
    fabric.configs["rack-2"]["racks"][0]["vms"] = [
        {"vni": 200, "mac": format_mac(number), "ip": format_ip(number), "managed": True} for number in range(100, 100 + BACKGROUND_VM_COUNT)]
    fabric.start_nodes()
    fabric.attach_durable_vm(2, 2, managed=True)
    mac = fabric.attach_durable_vm(1, 1, managed=True)

    fabric.stop_node("rack-1")
    require_condition(lambda: (fabric.get_address(mac, "switch-3") or {}).get("withdrawn_at"), f"{mac} times out", 15)
    time.sleep(RETENTION_SECONDS - 0.5)
    if not is_control:
        fabric.processes["switch-3"].send_signal(signal.SIGSTOP)
    pause_start = time.monotonic()
    running = ("reflector-1", "reflector-2", "switch-1", "switch-2", "switch-4")
    require_condition(lambda: not any(fabric.get_address(mac, name) for name in running), "the tombstone is collected", 20)
    fabric.start_node("rack-1")
    require_condition(lambda: fabric.has_status("rack-1", "serving") and fabric.get_vm_state(1, mac) == "durable", f"{mac} is durable again")
    fabric.processes["switch-3"].send_signal(signal.SIGCONT)
    print(f"the pause interval lasted {time.monotonic() - pause_start:.1f} s")

    fabric.wait_until_settled(*fabric.configs)
    wait_until(lambda: all(fabric.get_rack(mac, name) == 1 for name in (*running, "switch-3")), 20, 0.1)
    for name in (*running, "switch-3"):
        fabric.check_equal(f"rack of the durable VM on {name} (settled={fabric.get_status(name)['settled']})", fabric.get_rack(mac, name), 1)


run_scenario(check_product)
