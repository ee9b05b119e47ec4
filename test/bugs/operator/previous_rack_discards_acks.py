#!/usr/bin/env python3
"""O35: after step 5 of the upgrade in two halves "VMs may change again", while the rack processes still run 0.4.

No unmanaged VM of such a rack becomes durable, so 'evpn vm wait' fails, and the rack repeats the announcements until step 6.

Cause: acceptAnnouncement (internal/edge/learning/learn.go) sets Ack.HeardSwitchCount on every link. 0.4 decodes its flag as an
unknown refusal, and discards the datagram with all its acks. --control upgrades the rack process first.
"""
import os

from harness.fabric import format_ip, format_mac, run_scenario
from harness.system import wait_until


def check_product(fabric, is_control):
    rack_binary = fabric.binary if is_control else os.path.abspath(os.environ["EVPN_RELEASE_0_4"])
    fabric.build_configs({1: [1, 2]}, reflector_count=2)
    for name in fabric.configs:
        role = name.split("-")[0]
        fabric.start_process(name, [rack_binary if role == "rack" else fabric.binary, role, "--config", fabric.write_config(name)])
    fabric.wait_until_settled(*fabric.configs)
    fabric.attach_durable_vm(1, 1, managed=True)
    mac = format_mac(2)
    fabric.attach_vm(1, mac=mac, ip=format_ip(2))
    wait_until(lambda: fabric.get_vm_state(1, mac) == "durable", 8)
    fabric.check_equal("rack of the unmanaged VM on reflector-1", fabric.get_rack(mac), 1)
    fabric.check_equal("state of the unmanaged VM", fabric.get_vm_state(1, mac), "durable")


run_scenario(check_product)
