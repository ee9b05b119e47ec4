#!/usr/bin/env python3
"""B3, C14, H15: a further MAC that has failed back during a partition stays in the rack that has sent from it last.

The guests have rp_filter=2, and the inactive one sets its macvlan down. A socket of the standby still sends from the service IP
to the other host address of its /30, which no guest has. --control sends to an address outside that /30.
"""
import subprocess
import time

from failover_with_rp_filter_is_lost import SHARED_IP, SHARED_MAC, start_service
from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import run_command

DATAGRAM_COUNT = 80
PARTITION_RULES = """table ip partition {
    chain input {
        type filter hook input priority 0;
        ip saddr {127.0.1.3, 127.0.1.4} ip daddr {127.0.0.1, 127.0.1.1, 127.0.1.2, 127.0.1.5} drop
        ip daddr {127.0.1.3, 127.0.1.4} ip saddr {127.0.0.1, 127.0.1.1, 127.0.1.2, 127.0.1.5} drop
    }
}"""


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]})
    fabric.start_nodes()
    primary, standby = (Guest(fabric, 20 + rack).attach_and_wait(rack, macs=[SHARED_MAC]) for rack in (1, 2))
    client = Guest(fabric, 10).attach_and_wait(3)
    for guest in primary, standby:
        guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
    start_service(primary)
    time.sleep(3)
    for guest in primary, standby:
        guest.set_sysctl("ipv4/conf/all/rp_filter", 2)
    client.run_command(f"ip neighbor replace {SHARED_IP} lladdr {SHARED_MAC} dev eth0 nud permanent")
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=PARTITION_RULES)
    time.sleep(0.6)
    primary.run_command("ip link set service down")
    start_service(standby)
    time.sleep(0.5)
    standby.run_command("ip link set service down")
    primary.run_command("ip link set service up")
    primary.send_frame(encode_frame(BROADCAST_MAC, SHARED_MAC, 0x806, encode_arp(1, SHARED_MAC, SHARED_IP, SHARED_IP)))
    standby_socket = standby.open_udp_socket(0, SHARED_IP)
    for index in range(60):
        if index == 12:
            run_command("nft delete table ip partition")
        standby_socket.sendto(b"payload", ("192.168.0.210" if is_control else "192.168.0.202", 7001))
        time.sleep(0.1)
    sender, receiver = client.open_udp_socket(), primary.open_udp_socket(7000)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"payload", (SHARED_IP, 7000))
        time.sleep(0.1)
    fabric.check_equal("rack of the address", fabric.get_rack(SHARED_MAC), 1)
    fabric.check_equal("datagrams that the primary receives in 8 s", len(receive_all(receiver, 0.1)), DATAGRAM_COUNT)


run_scenario(check_product)
