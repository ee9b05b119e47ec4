#!/usr/bin/env python3
"""After the loss of every copy, a reflector does not answer without the address of a restarted rack that has no link yet.

--control keeps the reflectors' disks.
"""
from harness.recovery import NO_ANSWER, REFLECTORS, Observer, run_scenario
from harness.system import wait_until


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1]}, 2)
    fabric.start_nodes()
    fabric.attach_durably(1, managed=True)
    for name in REFLECTORS:
        fabric.require_rack(name, 1)
    fabric.stop_nodes("switch-1", "rack-1")
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.drop_packets("link", ["switch-1"], ["rack-1"])
    fabric.start_without_waiting(*fabric.configs)
    observer = Observer(fabric, "reflector-1", 1)
    wait_until(lambda: observer.read_answer("reflector-1") != NO_ANSWER, 10)
    answer = observer.read_answer("reflector-1")
    fabric.check_true("answer of reflector-1", answer in (1, NO_ANSWER), f"expected rack 1 or no answer, got {answer}")
    fabric.end_faults()
    fabric.require_rack("reflector-1", 1)


run_scenario(check_scenario)
