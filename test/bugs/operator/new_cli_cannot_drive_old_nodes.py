#!/usr/bin/env python3
"""The commands of this build work on a fabric that still runs the previous release."""
from deployment import VNI, describe_switch, format_ip, format_mac, require_condition, run_scenario
from release import get_release, install_binary, start_installed, start_mixed_fabric, wait_and_check_equal
from tap_guests import InterfaceGuest


def check_commands(deployment, *commands):
    for command in commands:
        status, output = deployment.run_evpn(command + " -i inventory.yaml", is_quiet=True)
        deployment.check_true(f"evpn {command}", status == 0, output if status else "")


def check_vm_commands(deployment):
    vm = f"--vni {VNI} --mac {format_mac(3)}"
    check_commands(deployment, f"vm attach --rack 1 {vm} --ip {format_ip(3)} --managed", f"vm wait --rack 1 {vm}", "vm list --rack 1",
                   f"vm migrate --rack 1 --to-rack 2 {vm}", f"vm wait --rack 2 {vm}", f"vm detach --rack 2 {vm}")
    guest, _ = InterfaceGuest(1).attach_device(deployment, 1, sequence="1"), InterfaceGuest(2)
    vm = f"--vni {VNI} --mac {guest.mac}"
    check_commands(deployment, f"vm wait --rack 1 {vm}", f"vm prepare --rack 1 --to-rack 2 --to-interface vm2 {vm}", f"vm pause --rack 1 {vm}",
                   f"vm detach --rack 1 {vm}", f"vm activate --rack 2 {vm}", f"vm wait --rack 2 {vm}")
    wait_and_check_equal(deployment, "rack after the prepared migration", lambda: deployment.get_rack(guest.mac), 2)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2], 3: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else deployment.list_nodes())
    mac, _ = deployment.attach_vm(1, 1), deployment.attach_vm(2, 2)
    check_commands(deployment, *(f"show {name}" for name in ("status", "peers", "bfd", "links", "es", "df --rack 1", "mac", "vni", "routes")),
                   f"locate {mac}", f"trace {format_ip(1)} {format_ip(2)}", f"trace {format_ip(1)}", "duplicates", "backup --output fabric.tar.gz",
                   "capture leaf-1 --rack 1 --output link.pcap --duration 200ms", "drain leaf-1 --rack 1", "undrain leaf-1 --rack 1",
                   "drain leaf-2", "undrain leaf-2", "drain rr-1", "undrain rr-1", "restart rr-2 leaf-1")
    check_vm_commands(deployment)

    deployment.inventory["switches"].append(describe_switch(3))
    deployment.inventory["rack_processes"][1]["racks"][0]["switches"] = ["leaf-1", "leaf-3"]
    deployment.write_inventory()
    deployment.install_nodes("leaf-3")
    install_binary(deployment, deployment.binary if is_control else get_release(), "leaf-3")
    start_installed(deployment, "leaf-3")
    require_condition(lambda: deployment.get_status("leaf-3"), "leaf-3 answers")
    check_commands(deployment, "config apply", "deploy ready --settled")

    deployment.attach_vm(3, 4)
    deployment.stop_nodes("racks-3")
    wait_and_check_equal(deployment, "leaf-1 has lost rack 3", lambda: "link_down" in deployment.list_reason_kinds("leaf-1"), True)
    check_commands(deployment, "retire racks-3", "deploy ready --settled")

    # Reflectors store no attachments, so these do not know the link of leaf-3.
    deployment.stop_nodes("leaf-3", "rr-1", "rr-2")
    start_installed(deployment, "rr-1", "rr-2")
    require_condition(lambda: all(deployment.get_status(name).get("serving") for name in ("rr-1", "rr-2")), "the reflectors serve")
    check_commands(deployment, "retire leaf-3")


run_scenario(check_product)
