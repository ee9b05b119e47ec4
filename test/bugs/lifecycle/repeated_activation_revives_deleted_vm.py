#!/usr/bin/env python3
"""H12, H13, B3: a managed VM that was last activated in rack 2, and then deleted there, does not return in rack 1.

Rack 1 has no link, and both racks have the same sequence. --control omits the earlier 'vm activate' in rack 1.
"""
import time

from harness.recovery import MAC, run_scenario
from harness.system import require_condition


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.attach_durably(1, managed=True, sequence="1")
    fabric.drop_packets("link", ["rack-1"], ["switch-1"])
    time.sleep(1)
    fabric.attach_durably(2, managed=True, sequence="1")
    for rack in (2,) if is_control else (1, 2):
        time.sleep(0.5)
        fabric.call_vm(rack, "activate", MAC)
    fabric.stop_node("rack-1")
    fabric.call_vm(2, "detach", MAC)
    require_condition(lambda: fabric.get_rack(MAC, "switch-3") is None, f"switch-3 has the withdrawal of {MAC}")
    time.sleep(1)
    fabric.end_faults()
    time.sleep(6)
    rack, state = fabric.get_rack(MAC, "switch-3"), fabric.call_vm(1, "list", MAC)[0]["state"]
    fabric.check_true("rack of the deleted VM", rack is None, f"expected None, got {rack}")
    fabric.check_true("state in rack 1", state == "superseded", f"expected superseded, got {state}")


run_scenario(check_scenario)
