#!/usr/bin/env python3
"""The upgrade of docs/operations.md, under traffic and migrations, keeps every address, VM, drain and backup of the previous release."""
import re
import shutil
import time

from deployment import VNI, run_scenario, wait_until
from release import get_release, get_vm_state, install_binary, list_old_nodes, start_mixed_fabric, wait_and_check_equal
from tap_guests import Flow, Guest, InterfaceGuest

FAILOVER_LIMIT_MS = 500


def move_vm(deployment, racks, mac):
    """Migrate mac between the racks 1 and 2, and record its location in racks."""
    status, output = deployment.run_evpn(f"vm migrate -i inventory.yaml --vni {VNI} --mac {mac} --rack {racks[mac]} --to-rack {3 - racks[mac]}", is_quiet=True)
    if status == 0:
        racks[mac] = 3 - racks[mac]
    else:
        deployment.check_true(f"migration of {mac}", False, output)


def restart_under_migrations(deployment, arguments, racks, moving_macs):
    restart, migration_count = deployment.start_evpn(f"restart {arguments} -i inventory.yaml"), 0
    while restart.poll() is None:
        mac = moving_macs[migration_count % len(moving_macs)]
        move_vm(deployment, racks, mac)
        migration_count += 1
        time.sleep(0.2)
    deployment.check_true(f"restart {arguments}, under {migration_count} migrations", restart.returncode == 0, restart.communicate()[0])


def check_flows(deployment, step, flows, outage_limit_ms):
    for flow in flows:
        counts = flow.stop_sending()
        deployment.check_true(f"{step}: flow to {flow.receiver.ip}", counts["duplicated"] == 0 and counts["outage_ms"] < outage_limit_ms, f"{counts}")


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [1, 2, 4]})
    start_mixed_fabric(deployment, [] if is_control else deployment.list_nodes())
    guests = [Guest(1).attach_device(deployment, 1), InterfaceGuest(2).attach_device(deployment, 2, managed=False), InterfaceGuest(3).attach_device(deployment, 3, sequence="7")]
    pairs = list(zip(guests, guests[1:] + guests[:1]))
    if not wait_until(lambda: all(sender.can_reach(receiver) for sender, receiver in pairs), 10):
        raise RuntimeError("the guests are unreachable before the upgrade")
    racks = {guest.mac: index + 1 for index, guest in enumerate(guests)}
    moving_macs = [deployment.attach_vm(1, 1), deployment.attach_vm(1, 2, sequence="1"), deployment.attach_vm(1, 3, managed=False)]
    racks |= dict.fromkeys(moving_macs, 1)
    racks |= {deployment.attach_vm(number % 3 + 1, number, managed=number % 2 == 0): number % 3 + 1 for number in range(10, 40)}
    deleted_mac = deployment.attach_vm(3, 50)
    deployment.detach_vm(3, deleted_mac)
    deployment.run_evpn("drain leaf-4 --rack 3 -i inventory.yaml", 0, binary=get_release())
    time.sleep(1)
    deployment.run_evpn("backup --output release.tar.gz -i inventory.yaml", 0, binary=get_release())

    install_binary(deployment, deployment.binary, *deployment.list_nodes())
    flows = [Flow(*pair) for pair in pairs]
    restart_under_migrations(deployment, " ".join(deployment.list_nodes("reflectors", "switches")), racks, moving_macs)
    check_flows(deployment, "reflectors and switches", flows, FAILOVER_LIMIT_MS)
    flows = [Flow(*pair) for pair in pairs]
    for name in deployment.list_nodes("rack_processes"):
        deployment.check_equal(f"exit status of the restart of {name}", deployment.run_evpn(f"restart {name} -i inventory.yaml")[0], 0)
        for mac in moving_macs:
            move_vm(deployment, racks, mac)
    # A guest on a TAP device loses its carrier, and may then wait 1 s to repeat an ARP request.
    check_flows(deployment, "rack processes", flows, 2000)

    deployment.check_equal("old nodes", list_old_nodes(deployment), [])
    for name in deployment.list_nodes("reflectors", "switches"):
        wait_and_check_equal(deployment, f"wrong addresses of {name}",
                             lambda: set(deployment.get_locations(name).items()) ^ {((VNI, mac), rack) for mac, rack in racks.items()}, set())
    for rack in (1, 2, 3):
        wait_and_check_equal(deployment, f"VMs in a wrong state in rack {rack}", lambda: [
            mac for mac in [*racks, deleted_mac] if get_vm_state(deployment, rack, mac) != ("durable" if racks.get(mac) == rack else None)], [])
    deployment.check_true("every guest is reachable", all(wait_until(lambda: sender.can_reach(receiver)) for sender, receiver in pairs))
    deployment.check_true("the drain is kept", "link_drained" in deployment.list_reason_kinds("leaf-4"))

    deployment.stop_nodes(*deployment.list_nodes())
    shutil.rmtree(deployment.get_path("state"))
    output = deployment.run_evpn("restore release.tar.gz --config etc/rr-1.yaml", 0, True)[1]
    deployment.check_equal("addresses in the backup", int(re.search(r"Restored (\d+)", output)[1]), len(racks))


run_scenario(check_product)
