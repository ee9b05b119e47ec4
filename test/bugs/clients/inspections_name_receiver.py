#!/usr/bin/env python3
"""R14: on a generated fabric, `trace`, `locate` and `show routes` name the VM that a real packet reaches.

Six VMs in four racks declare random nested prefixes. Each round changes prefixes, migrates or detaches a VM, or kills a rack process.
SEED in the environment selects another fabric. --control makes no change after the attaches.
"""
import json
import os
import random
import time

from harness.deployment import run_scenario
from harness.guests import receive_all
from harness.routed import add_network, attach_guest

PREFIXES = ["203.0.113.0/24", "203.0.113.0/28", "203.0.113.9/32", "203.0.113.128/25"]
DESTINATION_IPS, SOURCE_PORTS, DESTINATION_PORT, ROUND_COUNT = ["203.0.113.9", "203.0.113.5", "203.0.113.200"], range(40000, 40064), 9000, 4


def draw_prefixes(generator):
    return generator.sample(PREFIXES, generator.randrange(3))


def change_fabric(fabric, generator, guests, racks):
    guest, action = generator.choice(guests), generator.choice(["update", "update", "migrate", "detach", "kill"])
    print(action, guest.mac, "in rack", guest.rack)
    if action == "update":
        fabric.call_api(f"racks-{guest.rack}", "vm/update", {"rack": guest.rack, "vni": guest.vni, "mac": guest.mac, "prefixes": draw_prefixes(generator)})
    elif action == "migrate":
        target = generator.choice([rack for rack in racks if rack != guest.rack])
        fabric.migrate_vm(guest.mac, guest.rack, target, guest.vni)
        guest.rack = target
    elif action == "detach" or len(racks) < 3 or all(other.rack == guest.rack for other in guests):
        fabric.detach_vm(guest.rack, guest.mac, guest.vni)
        guests.remove(guest)
    else:
        fabric.stop_nodes(f"racks-{guest.rack}")
        racks.remove(guest.rack)
        guests[:] = [other for other in guests if other.rack in racks]


def check_inspections(fabric, client, guests, ip):
    def run_json(arguments):
        status, output = fabric.run_evpn(arguments + " -i inventory.yaml --json", is_quiet=True)
        return status, json.JSONDecoder().raw_decode(output)[0] if output.startswith(("{", "[")) else None

    for port in SOURCE_PORTS:
        with client.open_udp_socket(port) as sender:
            sender.sendto(str(port).encode(), (ip, DESTINATION_PORT))
    time.sleep(0.6)
    macs_by_port = {int(payload): guest.mac for guest in guests for payload in receive_all(guest.receiver, 0.02)}
    receivers = set(macs_by_port.values())
    for port in SOURCE_PORTS[:3]:
        status, trace = run_json(f"trace {client.ip} {ip} --vni 101 --source-port {port} --destination-port {DESTINATION_PORT}")
        traced = [route["mac"] for route in trace["routing"]["routes"]] if status == 0 else []
        fabric.check_equal(f"VM in the trace from port {port} to {ip}", sorted(set(traced)), [macs_by_port[port]] if port in macs_by_port else [])
    if receivers:
        fabric.check_equal(f"VMs that locate prints for {ip}", {location["mac"] for location in run_json(f"locate {ip}")[1] or []}, receivers)
        used = {entry["route"].get("mac") for entry in run_json("show routes --network blue")[1][0]["result"] if "fault" not in entry["route"]}
        fabric.check_true(f"show routes has the VMs of {ip} in use, and no absent one", receivers <= used <= {None, *(guest.mac for guest in guests)}, used)


def check_product(fabric, is_control):
    generator, racks = random.Random(int(os.environ.get("SEED", "1"))), [2, 3, 4, 5]
    fabric.build_inventory({1: [1, 2], **{rack: generator.sample([1, 2, 3, 4], 2) for rack in racks}})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102, 103])
    client = attach_guest(fabric, 10, 1, 101)
    guests = [attach_guest(fabric, number, generator.choice(racks), generator.choice([102, 103]), prefixes=draw_prefixes(generator)) for number in range(11, 17)]
    for guest in guests:
        guest.run_command("ip route add local 203.0.113.0/24 dev lo")
        guest.receiver = guest.open_udp_socket(DESTINATION_PORT)
    for _ in range(1 if is_control else ROUND_COUNT):
        if not is_control and guests:
            change_fabric(fabric, generator, guests, racks)
        time.sleep(2)
        for ip in DESTINATION_IPS:
            check_inspections(fabric, client, guests, ip)


run_scenario(check_product)
