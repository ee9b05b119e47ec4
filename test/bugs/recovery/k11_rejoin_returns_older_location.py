#!/usr/bin/env python3
"""K11: switch-3 leaves a tenant segment, and joins it again after the reflectors restart with old disks."""
from harness.recovery import ABSENCE_TIMEOUT, NO_ANSWER, REFLECTORS, REMOTE_IP, REMOTE_MAC, SECOND_IP, SECOND_MAC, Observer, build_static_vms, read_rack_after_join, run_scenario
from harness.system import require_condition, wait_until


def check_scenario(fabric, is_control):
    fabric.start_default_topology(segment_hold_down="1s")
    fabric.attach_durably(1, REMOTE_MAC, REMOTE_IP, managed=True)
    fabric.attach_durably(1, managed=True)
    fabric.copy_disk(1)
    fabric.copy_disk(2)
    fabric.migrate_vm(1, 2)
    if not is_control:
        # A switch retains at most 16,384 records of the tenant segments that it has left.
        fabric.configs["rack-4"]["racks"][0]["vms"] = build_static_vms(17000, lambda number: True)
        fabric.stop_node("rack-4")
        fabric.start_node("rack-4")
        fabric.wait_until_settled("rack-4")
        require_condition(lambda: sum(row["macs"] for row in fabric.call_api("switch-3", "tenant-segments")) > 17000,
                          "switch-3 has over 17000 addresses", 20)
    fabric.require_rack("switch-3", 2)
    fabric.attach_vm(**{**fabric.call_vm(3, "detach", "02:00:00:00:03:03", migration=True), "rack": 1})
    observer = Observer(fabric, "switch-3", 2, read_rack_after_join)
    wait_until(lambda: observer.check_answer() == NO_ANSWER, ABSENCE_TIMEOUT)
    fabric.stop_nodes("switch-1", "switch-2", "switch-4")
    fabric.stop_reflectors(keeps_disks=False)
    fabric.start_without_waiting(*REFLECTORS)
    fabric.wait_for_serving(*REFLECTORS)
    is_attached = fabric.try_attach_vm(3, SECOND_MAC, SECOND_IP)
    observer.poll_recovery(2)
    observer.check_convergence(None if is_attached else lambda: fabric.try_attach_vm(3, SECOND_MAC, SECOND_IP))


run_scenario(check_scenario)
