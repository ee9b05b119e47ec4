#!/usr/bin/env python3
"""H17: a VM keeps its IP after a gratuitous ARP and after a reboot, although another guest answers for it with proxy_arp.

The proxy has the default proxy_delay, so on an ordinary LAN the owner's reply comes first. With --control, proxy_arp is off.
With --bridge, the guests are on a Linux bridge instead of the fabric.
"""
import os
import sys
import time

from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, get_bound_macs, resolve_ips, take_control_flag
from harness.guests import Guest, measure_first_delivery, receive_all
from harness.system import run_command

IS_CONTROL, HAS_BRIDGE = take_control_flag(), "--bridge" in sys.argv
CLIENT_COUNT = 4
if HAS_BRIDGE:
    sys.argv.remove("--bridge")


def attach_guest(fabric, number, rack):
    guest = Guest(fabric, number)
    if not HAS_BRIDGE:
        return guest.attach_and_wait(rack)
    guest.run_command("ip link del eth0")
    run_command(f"ip link add port{number} up master lan type veth peer name eth0 address {guest.mac} netns /proc/{os.getpid()}/fd/{guest.descriptor}")
    guest.run_command(f"ip address add {guest.ip}/24 dev eth0")
    guest.run_command("ip link set eth0 up")
    return guest


def announce_own_ip(owner, _):
    announce_ips(owner, [owner.ip])


def reboot_guest(owner, client):
    owner.run_command("ip link set eth0 down")
    for _ in range(4):
        resolve_ips(client, [owner.ip], 1)
    owner.run_command("ip link set eth0 up")
    owner.open_udp_socket().sendto(b"first packet", (client.ip, 9))


def count_reaching_clients(clients, owner):
    receiver, count = owner.open_udp_socket(), 0
    for client in clients:
        client.run_command("ip neighbor flush all")
        sender = client.open_udp_socket()
        count += measure_first_delivery(lambda token: sender.sendto(token, (owner.ip, receiver.getsockname()[1])), receiver, 3) is not None
    return count


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    run_command("ip link add lan up type bridge")
    proxy, clients = attach_guest(fabric, 1, 3), [attach_guest(fabric, 10 + index, 1) for index in range(CLIENT_COUNT)]
    for command in "ip link add wan up type veth peer name peer", "ip link set peer up", "ip route add 192.168.0.128/25 dev wan":
        proxy.run_command(command)
    owners = {announce_own_ip: attach_guest(fabric, 130, 2), reboot_guest: attach_guest(fabric, 131, 2)}
    time.sleep(2)
    proxy.set_sysctl("ipv4/ip_forward", 1)
    proxy.set_sysctl("ipv4/conf/eth0/proxy_arp", int(not IS_CONTROL))
    for trigger, owner in owners.items():
        fabric.check_equal(f"clients that reach the VM before {trigger.__name__}", count_reaching_clients(clients, owner), CLIENT_COUNT)
        time.sleep(1)
        capture = proxy.open_packet_socket()
        trigger(owner, clients[0])
        replies = [frame for frame in receive_all(capture, 3) if frame[6:12].hex(":") == proxy.mac and frame[12:14] == b"\x08\x06" and frame[28:32] == frame[38:42]]
        print("the proxy's replies to gratuitous ARP go to", [frame[:6].hex(":") for frame in replies], "; binding:", get_bound_macs(fabric, "switch-1").get(owner.ip))
        fabric.check_equal(f"clients that reach the VM after {trigger.__name__}, in 3 s each", count_reaching_clients(clients, owner), CLIENT_COUNT)


run_scenario(check_product)
