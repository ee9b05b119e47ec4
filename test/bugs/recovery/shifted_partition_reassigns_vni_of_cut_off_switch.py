#!/usr/bin/env python3
"""R5, R2: add-subnet refuses a VNI while a cut-off switch lacks its removal, so no VM of the new network reaches the former one.

A subnet is removed while rr-2 and leaf-2 are partitioned from rr-1. The partition then shifts: rr-2 rejoins the mesh, and leaf-2 loses it.
Cause: networkService.noteReachability takes a switch for informed if the mesh is complete at the detection of its loss, however briefly.
--control cuts leaf-2 off 1 s before the mesh heals.
"""
import subprocess
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed import add_network, attach_guest, list_subnet_vnis
from harness.system import wait_until

PORT, DATAGRAM_COUNT = 9000, 20


def replace_partition(fabric, *pairs):
    """Atomically replace the rules by those that drop every packet between the two nodes of each of pairs."""
    rules = "".join(f"ip saddr {fabric.get_host(source)} ip daddr {fabric.get_host(target)} drop\n" for pair in pairs for source, target in (pair, pair[::-1]))
    script = f"table ip partition\ndelete table ip partition\ntable ip partition {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_product(fabric, is_control):
    def count_delivered():
        sender = migrant.open_udp_socket()
        for _ in range(DATAGRAM_COUNT):
            sender.sendto(b"payload", (server.ip, PORT))
        return len(receive_all(receiver, 0.5))

    fabric.build_inventory({1: [1], 2: [2]}, 2)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    add_network(fabric, "red", 5002, [])
    server, migrant = attach_guest(fabric, 10, 2, 101), attach_guest(fabric, 11, 1, 102, "migrant")
    receiver = server.open_udp_socket(PORT)
    require_condition(lambda: count_delivered() == DATAGRAM_COUNT, "the VM reaches blue before the reassignment")
    time.sleep(2)
    mesh_partition = [(left, right) for left in ("rr-1", "leaf-1") for right in ("rr-2", "leaf-2")]
    switch_partition = [("leaf-2", name) for name in ("rr-1", "rr-2", "leaf-1")]
    replace_partition(fabric, *mesh_partition)
    time.sleep(0.4)
    # The call may wait for the heal, and then fail for leaf-2.
    removal = fabric.start_evpn("network remove-subnet blue --vni 102 --node rr-1 -i inventory.yaml")
    wait_until(lambda: removal.poll() is not None, 1.5)
    time.sleep(1.1)
    if is_control:
        replace_partition(fabric, *mesh_partition, *switch_partition)
        time.sleep(1)
    replace_partition(fabric, *switch_partition)
    time.sleep(5)
    removal.communicate(timeout=30)
    require_condition(lambda: list_subnet_vnis(fabric, "rr-2")["blue"] == [101], "the removal is in effect")
    status, _ = fabric.run_evpn("network add-subnet red --vni 102 --gateway 10.0.2.1/24 --node rr-2 -i inventory.yaml")
    fabric.check_equal("exit status of the reassignment without --force", status, 1)
    if status == 0:
        fabric.run_evpn(f"vm migrate -i inventory.yaml --vni 102 --mac {migrant.mac} --rack 1 --to-rack 2", 0)
        time.sleep(2)
        fabric.check_equal(f"datagrams of {DATAGRAM_COUNT} from a VM of red to a VM of blue", count_delivered(), 0)


run_scenario(check_product)
