"""The timeout of a deleted unmanaged VM, while the only reflector with its last number is absent."""
import os
import time

from harness.recovery import MAC
from harness.system import require_condition

SWITCHES, ADDRESS_TIMEOUT_SECONDS = ["switch-1", "switch-2"], 6


def check_timeout_after_missed_moves(fabric, restarts_rack, keeps_logs):
    fabric.build_configs({1: [1], 2: [2]}, 2, {"address_timeout": f"{ADDRESS_TIMEOUT_SECONDS}s"})
    fabric.start_nodes()
    fabric.attach_durably(1)
    time.sleep(1.5)
    fabric.stop_node("reflector-2")
    for source, target in (1, 2), (2, 1):
        time.sleep(1)
        fabric.migrate_vm(source, target)
    time.sleep(1.5)
    fabric.stop_nodes("reflector-1", *SWITCHES)
    for name in () if keeps_logs else SWITCHES:
        os.remove(fabric.get_path(f"{name}.yaml.records"))
    fabric.call_vm(1, "detach", MAC)
    if restarts_rack:
        fabric.stop_node("rack-1")
        fabric.start_node("rack-1")
    fabric.start_without_waiting("reflector-2", *SWITCHES)
    fabric.require_rack("reflector-2", 1)
    require_condition(lambda: fabric.get_rack(MAC, "reflector-2") is None, f"timeout of {MAC}", 30)
    time.sleep(1)
    fabric.start_node("reflector-1")
    changes = fabric.record_racks(MAC, "reflector-2", 3 * ADDRESS_TIMEOUT_SECONDS)
    fabric.check_true("reflector-2 has no rack for the address after its timeout", all(rack is None for _, rack in changes), f"(seconds, rack): {changes}")
