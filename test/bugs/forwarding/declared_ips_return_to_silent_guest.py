#!/usr/bin/env python3
"""A silent guest gets each of 256 declared IPs from their learned owners, when it adds them and when 'vm update' declares them.

One learned owner is in its rack. The guest is managed in the first run, and unmanaged in the second. --control omits the learned owners.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, receive_all
from harness.system import require_condition, wait_until


def add_ips(guest, ips):
    for ip in ips:
        guest.run_command(f"ip address add {ip}{'/64 nodad' if ':' in ip else '/16'} dev eth0")


def list_ips(block):
    return [ip for number in range(1, 129) for ip in (f"192.168.{block}.{number}", f"fd00::{block}:{number}")]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]})
    fabric.start_nodes()
    client = Guest(fabric, 1, has_ipv6=True).attach_and_wait(3)
    add_ips(client, ["192.168.9.1", "fd00::1"])
    claimants = [Guest(fabric, 1 + rack, has_ipv6=True).attach_and_wait(rack) for rack in (1, 2)]

    def list_bindings(guest):
        return {row["ip"] for row in fabric.call_api("switch-5", "bindings", {"limit": 10000}) or [] if row["mac"] == guest.mac and not row.get("withdrawn_at")}

    def use_ips(ips):
        for claimant, used_ips in [] if is_control else zip(claimants, (ips[:2], ips[-2:])):
            add_ips(claimant, used_ips)
            for ip in used_ips:
                claimant.run_command("ip neighbor flush all")
                claimant.open_udp_socket(0, ip).sendto(b"payload", ("fd00::1" if ":" in ip else "192.168.9.1", 7000))
                require_condition(lambda: ip in list_bindings(claimant), f"{ip} is learned")

    def check_owner(description, owner, ips):
        wait_until(lambda: list_bindings(owner) >= set(ips[1:]), 4, 0.1)
        time.sleep(0.5)
        # The first IP may be in the route instead.
        fabric.check_true(f"bindings {description}", len(missing := set(ips) - list_bindings(owner)) <= 1, f"missing {sorted(missing)}")
        receivers = [guest.open_udp_socket(7000, "::") for guest in (owner, *claimants)]
        for ip in ips[:2] + ips[-2:]:
            client.open_udp_socket(0, "::" if ":" in ip else "0.0.0.0").sendto(b"payload", (ip, 7000))
        fabric.check_equal(f"datagrams at the owner and the claimants {description}", [len(receive_all(receiver, 0.4)) for receiver in receivers], [4, 0, 0])

    for number, is_managed in (1, True), (2, False):
        owner, first_ips, second_ips = Guest(fabric, 10 + number, has_ipv4=False, has_ipv6=True), list_ips(number), list_ips(number + 2)
        owner.attach_to(1, managed=is_managed, ips=first_ips)
        use_ips(first_ips)
        add_ips(owner, first_ips)
        check_owner(f"after a late boot, managed={is_managed}", owner, first_ips)
        add_ips(owner, second_ips)
        use_ips(second_ips)
        fabric.run_vm_command("update", 1, owner.mac, "--ips", ",".join(second_ips))
        check_owner(f"after an update, managed={is_managed}", owner, second_ips)


run_scenario(check_product)
