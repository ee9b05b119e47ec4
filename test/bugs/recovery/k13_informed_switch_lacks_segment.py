#!/usr/bin/env python3
"""Empty reflectors reach a switch that missed a collection, and an informed one that imports only another tenant segment.

A new VM of that other tenant segment must be acknowledged, although switch-5 stays absent, and the deleted address must not return.
"""
from harness.recovery import MAC, REFLECTORS, Observer, run_scenario
from harness.system import require_condition
import time

OTHER_VNI = 200


def check_scenario(fabric, is_control):
    fabric.build_configs({n: [n] for n in (1, 2, 3, 4, 5)}, 2, {}, {"tombstone_retention": "1s"})
    fabric.start_nodes()
    for rack in (2, 3):
        fabric.attach_durably(rack, f"02:00:00:00:03:0{rack}", f"192.168.0.{rack}", managed=True)
    fabric.attach_vm(4, vni=OTHER_VNI, mac="02:00:00:00:04:01", ip="192.168.4.1", managed=True)
    fabric.attach_durably(1, managed=True)
    fabric.require_rack("switch-3", 1)
    fabric.drop_packets("sessions", ["switch-3"], REFLECTORS)
    time.sleep(1)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in [*REFLECTORS, "switch-1", "switch-2"]),
                      f"collection of the tombstone of {MAC}", 20)
    fabric.stop_reflectors(keeps_disks=is_control)
    # With the default timers a rack forgets a deletion before its collection. The restart of rack-1 has that effect.
    fabric.stop_nodes("switch-1", "switch-2", "rack-1")
    fabric.drop_packets("others", ["switch-5"], REFLECTORS)
    fabric.restore_packets("sessions")
    fabric.start_without_waiting(*REFLECTORS, "switch-1", "switch-2", "rack-1")
    observer = Observer(fabric, "switch-2", None)
    observer.poll_recovery(3)
    fabric.attach_vm(4, vni=OTHER_VNI, mac="02:00:00:00:04:02", ip="192.168.4.2", managed=True)
    try:
        state = fabric.call_vm(4, "wait", "02:00:00:00:04:02", vni=OTHER_VNI, timeout_s=8)["state"]
    except RuntimeError as error:
        state = str(error)
    fabric.check_true("acknowledgement in the other tenant segment", state == "durable", state)
    observer.check_convergence()


run_scenario(check_scenario)
