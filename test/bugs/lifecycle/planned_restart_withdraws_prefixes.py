#!/usr/bin/env python3
"""`evpn restart` of a rack process keeps the prefixes of its VMs routed, whatever the order of their attaches.

The guest is attached first and has the highest MAC, so the next process restores it last. --control attaches it last.
"""
import concurrent.futures
import contextlib
import threading

from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed import add_network, attach_guest

OTHER_VM_COUNT, TARGET_IP, SEND_INTERVAL, SO_RCVBUFFORCE = 2000, "10.244.0.1", 0.002, 33


def check_product(fabric, is_control):
    def attach_other_vm(number):
        high, low = divmod(number, 256)
        fabric.attach_vm(1, number, False, vni=102, mac=f"00:00:00:00:{high:02x}:{low:02x}", prefixes=[f"10.100.{high}.{low}/32"])

    def attach_other_vms():
        with concurrent.futures.ThreadPoolExecutor(32) as executor:
            list(executor.map(attach_other_vm, range(1, OTHER_VM_COUNT + 1)))

    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    if is_control:
        attach_other_vms()
    client, guest = attach_guest(fabric, 10, 2, 101), attach_guest(fabric, 11, 1, 102, prefixes=["10.244.0.0/16"])
    if not is_control:
        attach_other_vms()
    guest.run_command(f"ip address add {TARGET_IP}/32 dev lo")
    require_condition(lambda: fabric.get_status("leaf-2")["detail"]["routing"]["prefixes"] == OTHER_VM_COUNT + 1, "leaf-2 has every prefix")
    require_condition(lambda: client.count_ping_replies(TARGET_IP, 2) == 2, f"{TARGET_IP} answers pings")
    sender, receiver, sent_sizes, is_finished = client.open_udp_socket(), guest.open_udp_socket(9000), [], threading.Event()
    receiver.setsockopt(1, SO_RCVBUFFORCE, 32 << 20)

    def send_datagrams():
        while not is_finished.wait(SEND_INTERVAL):
            with contextlib.suppress(OSError):
                sent_sizes.append(sender.sendto(b"payload", (TARGET_IP, 9000)))

    thread = threading.Thread(target=send_datagrams, daemon=True)
    thread.start()
    fabric.run_evpn("restart racks-1 -i inventory.yaml", 0)
    thread.join(1)
    is_finished.set()
    thread.join()
    fabric.check_equal("datagrams that reach the prefix", len(receive_all(receiver, 1)), len(sent_sizes))


run_scenario(check_product)
