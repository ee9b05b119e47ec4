#!/usr/bin/env python3
"""H7: the upgrade of a rack process keeps the port that 'vm prepare' has attached there for a returning VM of the inventory."""
import os

from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import get_vm_state, install_binary, start_mixed_fabric, upgrade_by_signal


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1), "managed": True}]
    deployment.write_inventory()
    start_mixed_fabric(deployment, [] if is_control else deployment.list_nodes())
    deployment.migrate_vm(mac, 1, 2)
    install_binary(deployment, deployment.binary, *deployment.list_nodes())
    deployment.run_evpn("restart rr-1 rr-2 leaf-1 leaf-2 racks-2 -i inventory.yaml", 0)

    # The hook represents 'ssh HOST systemctl restart'. 'vm prepare' runs while that connects.
    deployment.write_file("hook", "#!/bin/sh\ntouch started\nsleep 2\n")
    os.chmod(deployment.get_path("hook"), 0o755)
    restart = deployment.start_evpn("restart racks-1 --exec ./hook -i inventory.yaml")
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: os.path.exists(deployment.get_path("started")), "restart runs the hook")
    flags = f"-i inventory.yaml --vni {VNI} --mac {mac}"
    deployment.run_evpn(f"vm prepare {flags} --rack 2 --to-rack 1", 0)
    upgrade_by_signal(deployment, "racks-1")
    output = restart.communicate()[0]
    deployment.check_true("restart exits 0", restart.returncode == 0, output)

    deployment.check_equal("state of the prepared port", get_vm_state(deployment, 1, mac), "inactive")
    deployment.check_equal("exit status of vm activate", deployment.run_evpn(f"vm activate {flags} --rack 1")[0], 0)


run_scenario(check_product)
