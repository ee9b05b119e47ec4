#!/usr/bin/env python3
"""A14, B3: after 'virsh migrate --live' the guest's addresses are at its destination, and its frames pass.

If the interface's link is down during the migration (virsh domif-setlink), QEMU sends no RARP. The source's hook withdraws the
address, and the destination's port stays inactive for good, also once the link is up and the guest sends. attachPorts
(plugins/evpn-libvirt-hook/main.go) relies on RARP alone, and isActivatedBy (internal/rack/activity.go) ignores every other frame.
--control sets the link up again before the migration.
"""
import time

from harness.connectors import DOMAIN_MAC, LibvirtServer
from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.guests import Guest, receive_all
from harness.system import wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    source, destination = LibvirtServer(fabric, 1), LibvirtServer(fabric, 2)
    capture = Guest(fabric, 10).attach_and_wait(3).open_packet_socket()

    def has_guest_frame():
        return any(frame[6:14] == pack_hex(DOMAIN_MAC) + b"\x08\x00" for frame in receive_all(capture, 0.2))

    source.wait_until_ready()
    destination.wait_until_ready()
    source.run_virsh("create " + fabric.get_path("guest.xml"))
    if not wait_until(has_guest_frame, 20):
        raise RuntimeError("the guest has sent no DHCP request within 20 s of its start")
    source.run_virsh(f"domif-setlink guest {DOMAIN_MAC} down")
    if is_control:
        source.run_virsh(f"domif-setlink guest {DOMAIN_MAC} up")
    source.migrate_domain(destination)
    time.sleep(2)
    destination.run_virsh(f"domif-setlink guest {DOMAIN_MAC} up")
    receive_all(capture, 0.2)
    destination.run_virsh("reset guest")
    fabric.check_true("the guest's DHCP request reaches rack 3", wait_until(has_guest_frame, 20),
                      f"dropped_port_inactive is {fabric.get_status('rack-2')['detail']['counters'].get('dropped_port_inactive')}")
    fabric.check_equal("state in rack 2", fabric.get_vm_state(2, DOMAIN_MAC), "durable")
    fabric.check_equal("location", fabric.get_rack(DOMAIN_MAC), 2)


run_scenario(check_product)
