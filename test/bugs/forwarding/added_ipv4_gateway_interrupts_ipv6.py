#!/usr/bin/env python3
"""Adding an IPv4 gateway to a subnet leaves the IPv6 of its guests alone. The guest runs systemd-networkd with SLAAC.

Source: docs/routing.md: "add-subnet of a subnet that exists replaces its settings", and the IPv6 prefix is unchanged. A lifetime of
zero tells a host to discard the router and the prefix at once (RFC 4861 sections 6.2.5 and 6.3.4).
Cause: Router.applySubnet (internal/rack/subnets.go) sends an advertisement with all lifetimes zero whenever the list of gateways
differs, in either family, and then the new one. systemd-networkd removes the address, and repeats DAD before it uses it again.
--control changes the DNS servers instead.
It needs systemd-networkd.
"""
import os
import re
import subprocess
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed_guests import attach_port, can_ping, create_guest, start_guest_process, start_routed_fabric

SLAAC_IP, PING_COUNT, MAX_LOST_COUNT, ROUTER_ADVERTISEMENT = "fd00:1::ff:fe00:10b", 200, 5, 134
# NETWORKD_SCRIPT gives systemd-networkd its own /etc in the directory $1, and its own /run. With a read-only /sys it needs no udev.
NETWORKD_SCRIPT = r"""set -e
mkdir -p $1/systemd/network
cp /etc/passwd /etc/group $1
echo 0123456789abcdef0123456789abcdef >$1/machine-id
printf '[Match]\nName=eth0\n[Network]\nDHCP=yes\n' >$1/systemd/network/eth0.network
mount --bind $1 /etc
mount -t tmpfs tmpfs /run
mount -t sysfs -o ro sysfs /sys
mkdir /run/systemd
/lib/systemd/systemd-networkd
"""


def check_product(fabric, is_control):
    os.umask(0o022)
    start_routed_fabric(fabric, subnet_flags="--dhcp")
    client, guest = attach_port(fabric, create_guest(fabric, 10, 102), 2), create_guest(fabric, 11, 101, has_addresses=False)
    attach_port(fabric, guest, 1, ip=guest.ip)
    start_guest_process(fabric, guest, "networkd", ["unshare", "--uts", "--pid", "--mount-proc", "--kill-child", "sh", "-c", NETWORKD_SCRIPT, "sh", fabric.get_path("guest-etc")])
    require_condition(lambda: can_ping(client, guest.ip), f"systemd-networkd leases {guest.ip}", 20)
    require_condition(lambda: "proto ra" in guest.run_command("ip -6 route show fd00:1::/64") and can_ping(client, SLAAC_IP), f"{SLAAC_IP} answers a ping", 20)
    time.sleep(2)
    receiver = guest.open_packet_socket()
    receiver.setsockopt(1, 33, 8 << 20)  # SO_RCVBUFFORCE
    with client.enter_namespace():
        ping = subprocess.Popen(["ping", "-n", "-q", "-W", "1", "-c", str(PING_COUNT), "-i", "0.02", SLAAC_IP], stdout=subprocess.PIPE, text=True)
    time.sleep(0.5)
    gateways = "10.0.1.1/24,fd00:1::1/64" + (" --dns 10.0.0.2" if is_control else ",10.0.9.1/24")
    fabric.run_evpn(f"network add-subnet blue --vni 101 --dhcp --gateway {gateways} -i inventory.yaml", 0, True)
    lost_count = PING_COUNT - int(re.search(r"(\d+) received", ping.communicate()[0]).group(1))
    lifetimes = [int.from_bytes(frame[60:62], "big") for frame in receive_all(receiver, 0.2) if frame[12:14] == b"\x86\xdd" and frame[20] == 58 and frame[54] == ROUTER_ADVERTISEMENT]
    fabric.check_true("no advertisement withdraws the router", 0 not in lifetimes, f"the router lifetimes are {lifetimes}")
    fabric.check_true(f"at most {MAX_LOST_COUNT} of {PING_COUNT} pings are lost, at 50 a second", lost_count <= MAX_LOST_COUNT, f"{lost_count} are")


run_scenario(check_product)
