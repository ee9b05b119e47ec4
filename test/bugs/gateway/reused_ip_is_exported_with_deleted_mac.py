#!/usr/bin/env python3
"""FRR reaches a new VM that has reused and announced the IPv4 address of a deleted VM (H17, X9).

The deleted VM was unmanaged, and had migrated once. FRR's bridge has an IP, as that of a tenant's router does.
--control deletes a managed VM instead, whose address is withdrawn at once.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.guests import Guest
from harness.speaker import Speaker, encode_sized_ip
from harness.system import require_condition
from harness.thirdparty import FRRSwitch, Flow, build_underlay, send_gratuitous_arp


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr, observer = FRRSwitch(fabric, 20), Speaker(30, address="192.0.2.1")
    frr.run_command("ip link set br100 address 02:00:00:00:09:01")
    frr.run_command("ip address add 192.168.0.254/24 dev br100")
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    frr.run_vtysh("configure terminal\nrouter bgp 65000\naddress-family l2vpn evpn\nadvertise-svi-ip")
    deleted = Guest(fabric, 1).attach_and_wait(1, managed=is_control)
    deleted.migrate_to(2)
    require_condition(lambda: fabric.get_rack(deleted.mac) == 2, "the VM has moved to rack 2")
    require_condition(lambda: deleted.mac in frr.run_command(f"ip neighbor show {deleted.ip}"), "FRR has the neighbor entry")
    time.sleep(2)
    deleted.detach_from_rack()

    successor = Guest(fabric, 2, has_ipv4=False)
    successor.ip = deleted.ip
    successor.run_command(f"ip address add {successor.ip}/24 dev eth0")
    successor.attach_and_wait(3)
    for _ in range(3):
        send_gratuitous_arp(successor)
        time.sleep(1)
    flow = Flow(frr, successor, interval=0.1)
    time.sleep(10)
    lost_count, _, _ = flow.stop_sending()
    routes = [route for route in observer.list_routes(2) if encode_sized_ip(successor.ip) in route]
    macs = [guest.mac for guest in (deleted, successor) if any(pack_hex(guest.mac) in route for route in routes)]
    fabric.check_true("no route maps the IP to the deleted VM", deleted.mac not in macs, f"exported MACs: {macs}")
    neighbor = frr.run_command(f"ip neighbor show {successor.ip}").strip()
    fabric.check_true("FRR's datagrams reach the new VM", lost_count == 0, f"{lost_count} of {len(flow.send_times)} lost; neighbor entry: {neighbor}")


run_scenario(check_product)
