"""The timeout of a deleted unmanaged VM, while the only reflector with its last number is absent."""
import os
import time

from harness.recovery import MAC, REFLECTORS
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


def time_out_lower_number(fabric):
    """Leave the last number of the VM only on switch-3, which is cut off, and let the reflectors time out its earlier one."""
    fabric.start_default_topology(address_timeout="6s")
    fabric.attach_durably(1, managed=True)
    for number in (1, 2):
        fabric.copy_disk(number)
    fabric.call_vm(1, "detach", MAC)
    fabric.attach_durably(1, managed=True)
    sequence = fabric.get_address(MAC)["sequence"]
    require_condition(lambda: fabric.get_address(MAC, "switch-3")["sequence"] == sequence, f"switch-3 has the sequence {sequence}")

    fabric.drop_packets("sessions", ["switch-3"], REFLECTORS)
    fabric.stop_nodes("rack-1", "switch-1")
    fabric.stop_reflectors(keeps_disks=False)
    time.sleep(0.5)
    fabric.start_without_waiting(*REFLECTORS, "switch-1")
    fabric.require_rack("reflector-1", 1)
    require_condition(lambda: all(fabric.get_rack(MAC, name) is None for name in REFLECTORS), f"timeout of {MAC}", 30)
