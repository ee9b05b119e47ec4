#!/usr/bin/env python3
"""B3, O13: a rack process that crashes during step 3 of the upgrade, and so starts with the new binary, cuts off no switch."""
import time

from deployment import VNI, require_condition, run_scenario, wait_until
from release import install_binary, list_old_nodes, start_installed, start_mixed_fabric, wait_and_check_equal
from tap_guests import InterfaceGuest

RACKS = {1: [1, 2], 2: [1, 2], 3: [3, 4], 4: [5, 6]}


def is_upgraded(deployment, name):
    status = deployment.get_status(name)
    return status.get("feature_level") and status.get("settled")


def migrate_live(deployment, flags):
    """The live migration of docs/hosts.md from rack 2 to rack 1. Return False if its first step is refused for the upgrade."""
    status, output = deployment.run_evpn(f"vm prepare {flags} --rack 2 --to-rack 1")
    if status != 0:
        deployment.check_true("the refusal names its cause", "older release" in output, output)
        return False
    deployment.run_evpn(f"vm activate {flags} --rack 1", 0)
    deployment.run_evpn(f"vm detach {flags} --rack 2 --migration", 0)
    return True


def check_product(deployment, is_control):
    deployment.build_inventory(RACKS)
    start_mixed_fabric(deployment, deployment.list_nodes())
    mac = deployment.attach_vm(2, 1)
    sender, receiver = InterfaceGuest(3).attach_device(deployment, 4), InterfaceGuest(4).attach_device(deployment, 3)
    require_condition(lambda: sender.can_reach(receiver), "the guests reach each other")

    install_binary(deployment, deployment.binary, *deployment.list_nodes())
    restart = deployment.start_evpn("restart --all --parallel 1 --settle-timeout 10s -i inventory.yaml")
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: is_upgraded(deployment, "leaf-1"), "leaf-1 is upgraded", 30)
    if not is_control:
        # A unit restarts its node after any exit, with the binary that step 2 has installed.
        deployment.stop_nodes("racks-1")
        start_installed(deployment, "racks-1")
        require_condition(lambda: deployment.get_status("racks-1").get("serving"), "racks-1 serves")

    flags = f"-i inventory.yaml --vni {VNI} --mac {mac}"
    has_migrated = migrate_live(deployment, flags)
    if is_control:
        deployment.check_true("the first VM migrates during the command", has_migrated)
    time.sleep(2)
    deployment.check_equal("rack of the first VM at rr-1", deployment.get_rack(mac), 1 if has_migrated else 2)
    deployment.migrate_vm(receiver.mac, 3, 2)
    time.sleep(1)
    switches = deployment.list_nodes("switches")
    deployment.check_equal("switches without a reflector", [name for name in switches if "no_reflector" in deployment.list_reason_kinds(name)], [])
    deployment.check_true("rack 4 reaches a guest that has moved between two old rack processes", wait_until(lambda: sender.can_reach(receiver), 3))

    output = restart.communicate()[0]
    deployment.check_true("restart --all exits 0", restart.returncode == 0, output)
    deployment.check_equal("old nodes", list_old_nodes(deployment), [])
    deployment.check_true("rack 4 reaches that guest after the command", wait_until(lambda: sender.can_reach(receiver), 3))
    deployment.check_true("the first VM migrates, at the latest after the command", has_migrated or migrate_live(deployment, flags))
    wait_and_check_equal(deployment, "rack of the first VM at leaf-6", lambda: deployment.get_rack(mac, "leaf-6"), 1, 1)


run_scenario(check_product)
