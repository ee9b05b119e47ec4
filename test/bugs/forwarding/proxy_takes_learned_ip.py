#!/usr/bin/env python3
"""H17: an undeclared IP stays with its guest, or returns to it, although another guest answers for it with proxy_arp or proxy_ndp.

The owner announces its IPs, stops, and returns with or without a frame. --control leaves the proxy off.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, wait_until

CLIENT_COUNT = 3


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    proxy, owner = Guest(fabric, 1, has_ipv6=True).attach_and_wait(3), Guest(fabric, 130, has_ipv6=True)
    clients = [Guest(fabric, 10 + index, has_ipv6=True).attach_and_wait(1 + index) for index in range(CLIENT_COUNT)]
    owner.attach_to(2)
    ips = [owner.ip, "fd00::130"]
    for number, guest in (1, proxy), (130, owner), *enumerate(clients, 10):
        guest.run_command(f"ip address add fd00::{number}/64 dev eth0 nodad")
    for command in "ip link add wan up type veth peer name peer", "ip link set peer up", "ip route add 192.168.0.128/25 dev wan", f"ip neighbor add proxy {ips[1]} dev eth0":
        proxy.run_command(command)
    time.sleep(2)
    for ip in clients[0].ip, "fd00::10":
        require_condition(lambda: owner.count_ping_replies(ip, 1), f"{ip} answers the owner")
    for name in "ipv4/ip_forward", "ipv6/conf/all/forwarding", "ipv4/conf/eth0/proxy_arp", "ipv6/conf/all/proxy_ndp":
        proxy.set_sysctl(name, int(not is_control))

    def resolve_ip(client, ip):
        client.run_command("ip neighbor flush all")
        client.count_ping_replies(ip, 1)
        return owner.mac in client.run_command(f"ip neighbor show {ip}")

    def check_clients(description):
        for ip in ips:
            results = [wait_until(lambda: resolve_ip(client, ip), 1.5) for client in clients]
            fabric.check_equal(f"clients that resolve {ip} to its owner {description}", results, [True] * CLIENT_COUNT)

    def interrupt_owner():
        owner.run_command("tc qdisc replace dev eth0 root pfifo limit 0")
        for ip in ips * 2:
            resolve_ip(clients[0], ip)
        owner.run_command("ip neighbor flush all")
        time.sleep(1)
        owner.run_command("tc qdisc del dev eth0 root")

    check_clients("at first")
    for name in "ipv4/conf/eth0/arp_notify", "ipv6/conf/eth0/ndisc_notify":
        owner.set_sysctl(name, 1)
    owner.run_command(f"ip link set eth0 address {owner.mac}")
    time.sleep(2)
    check_clients("after its announcements")
    interrupt_owner()
    for ip in clients[1].ip, "fd00::11":
        owner.count_ping_replies(ip, 1)
    check_clients("after its return with a request")
    interrupt_owner()
    check_clients("after its silent return")


run_scenario(check_product)
