#!/usr/bin/env python3
"""With the FRR example of docs/third-party-switches.md and a 4-octet AS number, a host behind FRR and a VM reach each other (X9).

--control keeps the AS number 65000.
"""
from harness.fabric import run_scenario
from harness.guests import Guest, measure_first_delivery
from harness.system import require_condition, wait_until
from harness.thirdparty import BridgedHost, FRRSwitchInFabricAS, build_underlay, send_gratuitous_arp

FOUR_OCTET_ASN = 4200000001


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    for config in fabric.configs.values():
        if "asn" in config and not is_control:
            config["asn"] = FOUR_OCTET_ASN
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitchInFabricAS(fabric, 20)
    guest, host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(frr, 3)
    require_condition(lambda: guest.mac in frr.run_vtysh("show bgp l2vpn evpn"), "FRR has the route of the VM", 20)
    send_gratuitous_arp(host)
    wait_until(lambda: fabric.get_rack(host.mac))
    fabric.check_equal("the rack of FRR's host", fabric.get_rack(host.mac), 900)
    refusals = [line for line in fabric.read_log("reflector-1").splitlines() if "route not imported" in line]
    fabric.check_equal("logged refusals", refusals, [])
    sender, receiver = host.open_udp_socket(), guest.open_udp_socket(7000)
    delay = measure_first_delivery(lambda token: sender.sendto(token, (guest.ip, 7000)), receiver, 3)
    fabric.check_true("the host reaches the VM within 3 s", delay is not None, f"delay {delay}")


run_scenario(check_product)
