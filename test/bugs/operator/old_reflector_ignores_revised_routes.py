#!/usr/bin/env python3
"""Nodes that are upgraded in the reverse order refuse what an old node cannot decode, and lose no VM."""
from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import get_vm_state, install_binary, list_old_nodes, start_mixed_fabric, upgrade_by_signal, wait_and_check_equal


def check_moves(deployment, step, number):
    """An attach and a migration each either fail with a cause, or reach the table. Return the rack of each VM."""
    attached, migrated = format_mac(number), format_mac(number + 1)
    status, output = deployment.run_evpn(f"vm attach -i inventory.yaml --rack 1 --vni {VNI} --mac {attached} --ip {format_ip(number)} --managed --sequence 1")
    racks = {attached: None if status else 1}
    deployment.check_true(f"{step}: the attach succeeds or names the cause", status == 0 or "older release" in output, output)
    status, output = deployment.run_evpn(f"vm migrate -i inventory.yaml --rack 2 --to-rack 1 --vni {VNI} --mac {migrated}")
    racks[migrated] = 2 if status else 1
    deployment.check_true(f"{step}: the migration succeeds or names the cause", status == 0 or "older release" in output, output)
    for mac, rack in racks.items():
        wait_and_check_equal(deployment, f"{step}: rack of {mac}", lambda: deployment.get_rack(mac), rack, 3)
    deployment.check_equal(f"{step}: serving switches", [deployment.get_status(name)["serving"] for name in ("leaf-1", "leaf-2")], [True, True])
    return {mac: rack for mac, rack in racks.items() if rack}


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else deployment.list_nodes())
    racks = {deployment.attach_vm(2, number): 2 for number in (11, 21)}
    racks[deployment.attach_vm(1, 1, managed=False)] = 1
    if not is_control:
        install_binary(deployment, deployment.binary, "racks-1")
        status, _ = deployment.run_evpn("restart racks-1 -i inventory.yaml")
        deployment.check_true("restart skips a rack process ahead of its turn", status == 1 and "racks-1" in list_old_nodes(deployment), f"exit status {status}")
    upgrade_by_signal(deployment, "racks-1")
    deployment.wait_until_settled()
    racks |= check_moves(deployment, "old switches", 10)
    for name in ("leaf-1", "leaf-2"):
        upgrade_by_signal(deployment, name)
        require_condition(lambda: deployment.get_status(name).get("settled"), f"{name} is settled")
    require_condition(lambda: "link_down" not in deployment.list_reason_kinds("racks-1"), "the links are up")
    racks |= check_moves(deployment, "old reflectors", 20)

    install_binary(deployment, deployment.binary, *deployment.list_nodes())
    deployment.check_equal("exit status of the upgrade", deployment.run_evpn("restart rr-1 rr-2 racks-2 --settle-timeout 10s -i inventory.yaml")[0], 0)
    for mac, rack in racks.items():
        wait_and_check_equal(deployment, f"final rack and state of {mac}", lambda: (deployment.get_rack(mac), get_vm_state(deployment, rack, mac)), (rack, "durable"), 5)


run_scenario(check_product)
