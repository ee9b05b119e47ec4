#!/usr/bin/env python3
"""O18: of two concurrent 'config apply FILE' commands that together remove every link of a rack with addresses, at least one exits 1.

--control runs them one after the other.
"""
import re
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest

SWITCH_NAMES = "leaf-1", "leaf-2"
# It is below the BFD detection time, and below the promised 500 ms.
PROPAGATION_DELAY = 0.25


def apply_files(deployment, names):
    """Return the exit statuses. The reflectors are paused for PROPAGATION_DELAY, since loopback has no delay of its own."""
    reflectors = [deployment.processes[name] for name in deployment.list_nodes("reflectors")]
    for reflector in reflectors:
        reflector.send_signal(signal.SIGSTOP)
    commands = [deployment.start_evpn(f"config apply etc/{name}.yaml --admin run/{name}/admin.sock") for name in names]
    time.sleep(PROPAGATION_DELAY)
    for reflector in reflectors:
        reflector.send_signal(signal.SIGCONT)
    for command in commands:
        print(command.communicate(timeout=30)[0])
    return [command.returncode for command in commands]


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, bfd_interval="200ms")
    deployment.start_fabric()
    receiver, sender = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 1 receives")
    require_condition(lambda: all(deployment.get_rack(receiver.mac, name) == 1 for name in SWITCH_NAMES), "the guest in rack 1 is learned")
    for name in SWITCH_NAMES:
        deployment.write_file(f"etc/{name}.yaml", re.sub(r"links:\n(    .*\n)+", "", deployment.read_file(f"etc/{name}.yaml")))
    groups = [[name] for name in SWITCH_NAMES] if is_control else [SWITCH_NAMES]
    exit_statuses = [status for names in groups for status in apply_files(deployment, names)]
    deployment.check_true("an apply is refused", 1 in exit_statuses, f"exit statuses {exit_statuses}")
    deployment.check_equal("the guest in rack 1 receives", wait_until(lambda: sender.can_reach(receiver), 8), True)
    deployment.check_equal("switches with a drained link", [name for name in SWITCH_NAMES if "link_drained" in deployment.list_reason_kinds(name)], [])


run_scenario(check_product)
