"""Histories after which few nodes have the current record of an address."""
import time

from harness.recovery import IP, MAC, REFLECTORS
from harness.system import require_condition

SWITCHES = [f"switch-{number}" for number in (1, 2, 3, 4)]


def stop_reflector_of_later_stay(fabric):
    """Make a later stay durable while reflector-2 has the timeout of an earlier one. Then cut off the switches, and stop reflector-1."""
    fabric.start_default_topology(address_timeout="6s")
    fabric.attach_durably(1, managed=True)
    fabric.drop_packets("link", ["rack-1"], ["switch-1"])
    time.sleep(0.5)
    fabric.call_vm(1, "detach", MAC)
    fabric.attach_vm(1, mac=MAC, ip=IP, managed=True)
    time.sleep(0.5)
    fabric.stop_node("reflector-2")
    fabric.start_node("reflector-2")
    require_condition(lambda: fabric.has_status("reflector-2", "serving"), "reflector-2 serves")
    require_condition(lambda: all(fabric.get_rack(MAC, name) is None for name in REFLECTORS), f"timeout of {MAC}", 15)

    fabric.drop_packets("isolation", ["reflector-2"], ["reflector-1", *SWITCHES])
    time.sleep(4)
    fabric.restore_packets("link")
    fabric.wait_until_durable(1, MAC)
    fabric.require_rack("switch-3", 1)

    fabric.drop_packets("origin", ["switch-1"], REFLECTORS)
    fabric.drop_packets("sessions", SWITCHES, REFLECTORS)
    fabric.stop_node("reflector-1")
