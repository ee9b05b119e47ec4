#!/usr/bin/env python3
"""H6: an unmanaged VM of the inventory that migrates back to its rack during the upgrade of that rack process is in one rack."""
import os
import signal
import time

from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import get_vm_state, start_mixed_fabric, upgrade_by_signal, wait_and_check_equal


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1)}]
    deployment.write_inventory()
    # The state before the last batch of 'restart --all'.
    start_mixed_fabric(deployment, [] if is_control else ["racks-1"])
    deployment.migrate_vm(mac, 1, 2)
    require_condition(lambda: get_vm_state(deployment, 2, mac) == "durable", "the VM is durable in rack 2")

    # A paused source delays the migration between its query of the destination and its attach.
    deployment.processes["racks-2"].send_signal(signal.SIGSTOP)
    migration = deployment.start_evpn(f"vm migrate -i inventory.yaml --vni {VNI} --mac {mac} --rack 2 --to-rack 1")
    deployment.cleanups.callback(migration.kill)
    time.sleep(0.5)
    # The hook represents 'ssh HOST systemctl restart'.
    deployment.write_file("hook", "#!/bin/sh\ntouch started\nsleep 2\n")
    os.chmod(deployment.get_path("hook"), 0o755)
    restart = deployment.start_evpn("restart racks-1 --exec ./hook --timeout 500ms -i inventory.yaml")
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: os.path.exists(deployment.get_path("started")), "restart runs the hook")
    deployment.processes["racks-2"].send_signal(signal.SIGCONT)
    output = migration.communicate()[0]
    deployment.check_true("vm migrate exits 0", migration.returncode == 0, output)
    upgrade_by_signal(deployment, "racks-1")
    output = restart.communicate()[0]
    deployment.check_true("restart exits 0", restart.returncode == 0, output)

    wait_and_check_equal(deployment, "states in the racks 1 and 2", lambda: [get_vm_state(deployment, rack, mac) for rack in (1, 2)], ["durable", None], 5)


run_scenario(check_product)
