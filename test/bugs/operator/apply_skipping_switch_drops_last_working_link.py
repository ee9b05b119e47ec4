#!/usr/bin/env python3
"""O18, O20: 'config apply -i --skip-unreachable' keeps a rack's last working link until a replacement works."""
import subprocess
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2, 3]})
    deployment.start_fabric()
    receiver, sender = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 1 receives")

    # Rack 1 moves from leaf-1 to leaf-2, to which it has no cable yet.
    deployment.partition_nodes(["racks-1"], ["leaf-2"])
    deployment.inventory["rack_processes"][0]["racks"][0]["switches"] = ["leaf-2"]
    deployment.write_inventory()
    if not is_control:
        rule = f"ip daddr {deployment.get_host('leaf-1')} tcp dport 1801 drop"
        table = f"table ip admin_filter {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    deployment.run_evpn("config apply -i inventory.yaml --skip-unreachable --settle-timeout 3s")
    time.sleep(1)
    deployment.run_evpn("show links -i inventory.yaml")
    deployment.check_equal("the guest in rack 1 receives within 5 s", wait_until(lambda: sender.can_reach(receiver)), True)


run_scenario(check_product)
