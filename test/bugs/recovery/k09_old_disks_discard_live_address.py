#!/usr/bin/env python3
"""K9: Both reflectors restart with old disks that have the address, while its rack has no link."""
import time

from harness.recovery import REFLECTORS, Observer, run_scenario


def check_scenario(fabric, is_control):
    fabric.start_default_topology("1s", importing_racks=())
    fabric.attach_durably(1, managed=True)
    fabric.copy_disk(1)
    fabric.copy_disk(2)
    time.sleep(6)
    fabric.drop_packets("links", ["rack-1"], ["switch-1"])
    fabric.stop_node("switch-1")
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.start_without_waiting(*REFLECTORS, "switch-1")
    observer = Observer(fabric, "reflector-1", 1)
    observer.poll_recovery(8)
    observer.check_convergence()


run_scenario(check_scenario)
