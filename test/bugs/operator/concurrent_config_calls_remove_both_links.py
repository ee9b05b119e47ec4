#!/usr/bin/env python3
"""O18: of two concurrent /v1/config calls that together remove every link of a rack with addresses, one is refused.

The reflectors are paused during the calls, since loopback has no propagation delay. --control makes them 2 s apart.
"""
import re
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest

SWITCH_NAMES = "leaf-1", "leaf-2"


def apply_files(deployment, names):
    reflectors = [deployment.processes[name] for name in deployment.list_nodes("reflectors")]
    for reflector in reflectors:
        reflector.send_signal(signal.SIGSTOP)
    for name in names:
        print(name, deployment.call_api(name, "config", {"path": deployment.get_path("etc", name + ".yaml"), "apply": True}))
    for reflector in reflectors:
        reflector.send_signal(signal.SIGCONT)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3]}, bfd_interval="200ms")
    deployment.start_fabric()
    receiver, sender = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 1 receives")
    require_condition(lambda: all(deployment.get_rack(receiver.mac, name) == 1 for name in SWITCH_NAMES), "the guest in rack 1 is learned")
    for name in SWITCH_NAMES:
        deployment.write_file(f"etc/{name}.yaml", re.sub(r"links:\n(    .*\n)+", "", deployment.read_file(f"etc/{name}.yaml")))
    for names in [[name] for name in SWITCH_NAMES] if is_control else [SWITCH_NAMES]:
        apply_files(deployment, names)
        time.sleep(2)
    deployment.check_equal("the guest in rack 1 receives", wait_until(lambda: sender.can_reach(receiver)), True)


run_scenario(check_product)
