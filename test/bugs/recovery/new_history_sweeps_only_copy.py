#!/usr/bin/env python3
"""C18: a switch keeps the only copy of an acknowledged address after one of two reflectors has lost its disk.

switch-3 has never run, and the VM's claim precedes the first start. reflector-1 acknowledges the VM while reflector-2 is cut off.
Then switch-1 fails, reflector-1 loses its disk, and switch-2 misses a collection. --control keeps the disk.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, REMOTE_IP, REMOTE_MAC, Observer, run_scenario
from harness.system import require_condition
from harness.testbed import VNI

# Seconds. The floor passes a time after at most 1.5 times TOMBSTONE_RETENTION.
TOMBSTONE_RETENTION, OBSERVATION_TIME = 2, 8


def check_scenario(fabric, is_control):
    fabric.build_configs({n: [n] for n in (1, 2, 3, 4)}, 2, None, {"tombstone_retention": f"{TOMBSTONE_RETENTION}s"})
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": IP, "managed": True}]
    fabric.start_node("rack-1")
    time.sleep(1)
    # reflector-2 serves first, so that it starts the new history.
    fabric.start_without_waiting("reflector-2", "switch-2", "rack-2", "switch-4", "rack-4")
    require_condition(lambda: fabric.has_status("reflector-2", "serving"), "reflector-2 serves", 15)
    fabric.start_node("reflector-1")
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in [*REFLECTORS, "switch-2", "switch-4"]), "the nodes serve", 15)
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    time.sleep(2)

    fabric.drop_packets("reflector", ["reflector-2"], ["reflector-1", "switch-1", "switch-2", "switch-4"])
    # The sessions close, so that TCP does not deliver the route after the heal.
    time.sleep(3)
    fabric.start_node("switch-1")
    fabric.wait_until_durable(1, MAC)
    fabric.require_rack("switch-2", 1)

    fabric.drop_packets("sessions", ["switch-2"], REFLECTORS)
    fabric.stop_nodes("switch-1", "reflector-1")
    if not is_control:
        fabric.replace_disk(1)
    fabric.start_node("reflector-1")
    fabric.restore_packets("reflector")
    require_condition(lambda: fabric.has_status("reflector-1", "serving"), "reflector-1 serves", 15)
    time.sleep(3 * TOMBSTONE_RETENTION)
    fabric.restore_packets("sessions")

    observer = Observer(fabric, "switch-2", 1)
    observer.poll_answers(OBSERVATION_TIME)
    observer.check_convergence()


run_scenario(check_scenario)
