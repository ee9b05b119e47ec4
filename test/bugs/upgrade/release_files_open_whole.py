#!/usr/bin/env python3
"""After a stop of every node, this build has all that the stores, VM files and drain files of the previous release hold."""
import signal
import time

from harness.deployment import ROLES, require_condition, run_scenario
from harness.release import get_release, install_binary, start_installed, start_mixed_fabric, wait_and_check_equal
from harness.tap_guests import Guest, InterfaceGuest
from harness.testbed import VNI


def list_vms(deployment):
    """Omit "down", which is the present carrier of an interface, and in no file."""
    vms = [vm for name in deployment.list_nodes("rack_processes") for vm in deployment.call_api(name, "vm/list")]
    return [{key: value for key, value in vm.items() if key != "down"} for vm in vms]


def list_records(deployment):
    records = deployment.call_api("rr-1", "addresses", {"limit": 1000})
    return sorted((record["mac"], record["rack"], record["sequence"], record["ip"], record.get("withdrawn_at")) for record in records)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else deployment.list_nodes())
    # No rack announces these after the restart, so only a store has them.
    stored_macs = [deployment.attach_vm(1, number, sequence=str(number)) for number in range(1, 41)]
    for index, mac in enumerate(stored_macs):
        deployment.detach_vm(1, mac, migration=index > 0)
    Guest(1).attach_device(deployment, 1, macs=["02:00:00:00:02:01"], sequence="9")
    superseded = InterfaceGuest(2)
    superseded.run_command("ip link set eth0 down")
    superseded.attach_device(deployment, 1, sequence="1")
    deployment.attach_vm(2, 0x102, ip=superseded.ip, sequence="5")
    InterfaceGuest(3).attach_device(deployment, 2, inactive=True, sequence="3")
    deployment.attach_vm(2, 50)
    expected_states = ["durable", "superseded", "durable", "durable", "inactive"]
    require_condition(lambda: [vm["state"] for vm in list_vms(deployment)] == expected_states, f"the VMs are {expected_states}")
    for arguments in ("rr-2", "leaf-1 --rack 2"):
        deployment.run_evpn(f"drain {arguments} -i inventory.yaml", 0, True, binary=deployment.binary if is_control else get_release())
    time.sleep(1)
    vms, records = list_vms(deployment), list_records(deployment)

    deployment.stop_nodes(*deployment.list_nodes(), signal_number=signal.SIGTERM)
    install_binary(deployment, deployment.binary, *deployment.list_nodes())
    for name in deployment.list_nodes():
        role = ROLES[name.split("-")[0]]
        deployment.check_equal(f"validation of the file of {name}", deployment.run_evpn(f"config validate {role} etc/{name}.yaml", is_quiet=True)[0], 0)
    start_installed(deployment, *deployment.list_nodes("reflectors", "switches"))
    require_condition(lambda: deployment.get_status("rr-1").get("serving"), "rr-1 serves")
    deployment.check_equal(f"differences in {len(records)} records of VNI {VNI}", set(list_records(deployment)) ^ set(records), set())
    start_installed(deployment, *deployment.list_nodes("rack_processes"))
    require_condition(lambda: all(map(deployment.get_status, deployment.list_nodes())), "every node answers")
    wait_and_check_equal(deployment, "VMs", lambda: list_vms(deployment), vms)
    wait_and_check_equal(deployment, "drains", lambda: ("drained" in deployment.list_reason_kinds("rr-2"), "link_drained" in deployment.list_reason_kinds("leaf-1")), (True, True))


run_scenario(check_product)
