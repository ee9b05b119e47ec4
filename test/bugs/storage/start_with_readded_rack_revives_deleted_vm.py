#!/usr/bin/env python3
"""C21, O8: a replacement may reuse the ID of a retired rack, and a deleted VM stays deleted.

As readded_rack_revives_deleted_vm.py, but the process gets the new rack as in docs/incidents.md, Add replacements: its file is
installed, it is started, and 'config apply' follows. The deleted VM is then live on every node again, for good.

Cause: omitDormantRecords (internal/agent/dormant.go) keeps the records of a retired rack for ever, and only a reload deletes them.
--control gives the new rack the ID 4.
"""
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.retirement import readd_retired_rack


def check_product(fabric, is_control):
    mac = readd_retired_rack(fabric, is_control)
    fabric.install_nodes("racks-1")
    fabric.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    fabric.start_nodes("racks-1")
    require_condition(lambda: fabric.get_status("racks-1"), "racks-1 answers")
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    fabric.wait_until_settled()
    time.sleep(5)
    fabric.check_equal("VMs of the new rack", [vm["mac"] for vm in fabric.call_api("racks-1", "vm/list") or []], [])
    for name in fabric.list_nodes("reflectors"):
        fabric.check_equal(f"rack of the deleted VM on {name}", fabric.get_rack(mac, name), None)


run_scenario(check_product)
