#!/usr/bin/env python3
"""H12, H15: a further MAC stays with the guest that sent from it last, also in a rack where another port lists it."""
import time

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest
from harness.system import require_condition


def attach_owner(fabric, client, number, rack, mac, ip):
    """Attach a guest that serves ip on a macvlan with mac."""
    owner = InterfaceGuest(fabric, number, f"vm{number}")
    owner.set_sysctl("ipv4/conf/all/arp_ignore", 1)
    owner.run_command(f"ip link add service link eth0 address {mac} up type macvlan mode bridge")
    owner.run_command(f"ip address add {ip}/24 dev service")
    owner.attach_and_wait(rack, macs=[mac])
    require_condition(lambda: client.count_ping_replies(ip, 3) == 3 and fabric.get_rack(mac) == rack, f"{mac} is learned in rack {rack}")
    # Linux keeps a confirmed entry for 15 to 45 s. This makes the result independent of that random time.
    client.run_command(f"ip neighbor replace {ip} lladdr {mac} dev eth0 nud reachable")
    owner.run_command("ip neighbor flush all")
    return owner


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = InterfaceGuest(fabric, 10, "vm10").attach_and_wait(3)
    client.run_command("ip address add 192.168.1.10/24 dev eth0")
    first_mac, second_mac = "02:00:00:00:02:01", "02:00:00:00:02:02"
    # The trigger: a standby in rack 2 lists the MACs. It never sends from them.
    InterfaceGuest(fabric, 20, "vm20").attach_and_wait(2, macs=[] if is_control else [first_mac, second_mac])

    owner = attach_owner(fabric, client, 30, 1, first_mac, "192.168.1.101")
    time.sleep(1.5)
    fabric.run_vm_command("migrate", 1, owner.mac, to_rack=2)
    time.sleep(2)
    fabric.check_equal("after a migration, replies to 30 pings", client.count_ping_replies("192.168.1.101", 30), 30)
    fabric.check_equal("after a migration, rack of the further MAC", fabric.get_rack(first_mac), 2)

    attach_owner(fabric, client, 40, 2, second_mac, "192.168.1.102")
    time.sleep(1.5)
    fabric.restart_node("rack-2")
    time.sleep(2)
    fabric.check_equal("after a restart, replies to 30 pings", client.count_ping_replies("192.168.1.102", 30), 30)


run_scenario(check_product)
