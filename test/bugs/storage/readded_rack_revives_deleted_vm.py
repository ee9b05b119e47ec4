#!/usr/bin/env python3
"""C21, O8: a replacement may reuse the ID of a retired rack, and a deleted VM stays deleted.

The process of racks 1 and 3 is down while rack 3 is retired. Its VM is started in rack 2, and later deleted there. The process
returns with its rendered file, which lacks rack 3. When a new rack gets the ID 3, the deleted VM is live on every node again, for good.

Cause: omitDormantRecords (internal/agent/dormant.go) keeps the records of a rack that the file lacks for ever, and Agent.Reconfigure
restores them. Neither the retirement nor any command deletes them. --control gives the new rack the ID 4.
"""
import time

from harness.deployment import run_scenario
from harness.retirement import readd_retired_rack


def check_product(fabric, is_control):
    mac = readd_retired_rack(fabric, is_control)
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    fabric.wait_until_settled()
    time.sleep(5)
    fabric.check_equal("VMs of the new rack", [vm["mac"] for vm in fabric.call_api("racks-1", "vm/list") or []], [])
    for name in fabric.list_nodes("reflectors"):
        fabric.check_equal(f"rack of the deleted VM on {name}", fabric.get_rack(mac, name), None)


run_scenario(check_product)
