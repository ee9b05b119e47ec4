#!/usr/bin/env python3
"""O18: 'config apply FILE' refuses to remove the last link of a rack with addresses, also while the reflectors are down."""
import re
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, address_timeout="2s")
    deployment.start_fabric()
    receiver, sender = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 1 receives")
    if not is_control:
        deployment.stop_nodes("rr-1", "rr-2")
    statuses = []
    for name in "leaf-1", "leaf-2":
        time.sleep(1)
        deployment.write_file(f"etc/{name}.yaml", re.sub(r"links:\n(    .*\n)+", "", deployment.read_file(f"etc/{name}.yaml")))
        statuses.append(deployment.run_evpn(f"config apply etc/{name}.yaml --admin run/{name}/admin.sock")[0])
    if not is_control:
        deployment.start_nodes("rr-1", "rr-2")
    deployment.check_true("one apply is refused", any(statuses), f"exit statuses {statuses}")
    deployment.check_equal("the guest in rack 1 receives within 8 s", wait_until(lambda: sender.can_reach(receiver), 8), True)
    deployment.run_evpn("show mac -i inventory.yaml")


run_scenario(check_product)
