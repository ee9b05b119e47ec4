#!/usr/bin/env python3
"""With a 4-octet AS number and filters for ASN:VNI, the hosts of two FRR switches reach each other (X1, X9).

docs/third-party-switches.md: "Every route has the route target ASN:VNI". --control also lists the target that FRR derives.
"""
from harness.fabric import run_scenario
from harness.guests import Guest, measure_first_delivery
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitchInFabricAS, build_underlay, send_gratuitous_arp

FOUR_OCTET_ASN = 4200000001


def check_product(fabric, is_control):
    numbers = (20, 21)
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [{"address": f"192.0.2.{n}", "rack": 900 + n} for n in numbers]})
    for config in fabric.configs.values():
        if "asn" in config:
            config["asn"] = FOUR_OCTET_ASN
    targets = [f"{FOUR_OCTET_ASN}:100"] + ([f"{FOUR_OCTET_ASN & 0xFFFF}:100"] if is_control else [])
    fabric.configs["reflector-1"]["filters"] = [{"router_id": f"192.0.2.{n}", "route_targets": targets} for n in numbers]
    build_underlay(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    hosts = [BridgedHost(FRRSwitchInFabricAS(fabric, n), n) for n in numbers]
    for host in hosts:
        send_gratuitous_arp(host)
        require_condition(lambda: fabric.get_rack(host.mac), f"{host.mac} is imported", 20)
    sender, receiver = hosts[0].open_udp_socket(), hosts[1].open_udp_socket(7000)
    delay = measure_first_delivery(lambda token: sender.sendto(token, (hosts[1].ip, 7000)), receiver, 5)
    fabric.check_true("one host reaches the other within 5 s", delay is not None, f"delay {delay}")


run_scenario(check_product)
