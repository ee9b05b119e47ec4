#!/usr/bin/env python3
"""No packet of one network reaches a subnet of another: at a switch that is cut off, or after restores have brought conflicting definitions.

leaf-1 has racks 1 and 2, and routes between them by outdated records. --control leaves out the partitions and the restores.
"""
from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.rival_backup import record_isolated_calls, restore_rival_calls
from harness.routed import add_network, attach_guest, list_subnet_vnis
from harness.system import run_command

PORT, DATAGRAM_COUNT = 9000, 20


def check_product(fabric, is_control):
    def count_delivered(sender):
        socket = sender.open_udp_socket()
        for _ in range(DATAGRAM_COUNT):
            socket.sendto(b"payload", (server.ip, PORT))
        return len(receive_all(receiver, 0.5))

    def change_network(change, node):
        fabric.run_evpn(f"network {change} --node {node} -i inventory.yaml", 0)

    fabric.build_inventory({1: [1], 2: [1, 2], 3: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    add_network(fabric, "red", 5002, [201])
    blue, server, red = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 2, 102), attach_guest(fabric, 12, 3, 201)
    receiver = server.open_udp_socket(PORT)
    if not is_control:
        fabric.partition_nodes(["leaf-1"], ["rr-1", "rr-2"])
    require_condition(lambda: count_delivered(blue) == DATAGRAM_COUNT, "blue reaches its subnet")
    change_network("remove-subnet blue --vni 102 --force", "rr-1")
    status, _ = fabric.run_evpn("network add-subnet red --vni 102 --gateway 10.0.2.1/24 --node rr-1 -i inventory.yaml")
    fabric.check_equal("exit status of the reassignment without --force", status, 0 if is_control else 1)
    change_network("add-subnet red --vni 102 --gateway 10.0.2.1/24 --force", "rr-1")
    fabric.check_equal("datagrams from blue after the reassignment", count_delivered(blue), 0)
    run_command("nft flush ruleset")
    fabric.wait_until_settled()
    fabric.check_equal("datagrams from red after the reassignment", count_delivered(red), DATAGRAM_COUNT)
    if is_control:
        return

    change_network("remove-subnet red --vni 102", "rr-1")
    for network in ("blue", "red"):
        with record_isolated_calls(fabric, f"{network}.tar.gz"):
            change_network(f"add-subnet {network} --vni 102 --gateway 10.0.2.1/24 --force", "rr-1")
    fabric.partition_nodes(["rr-1", "leaf-1"], ["rr-2", "leaf-2"])
    restore_rival_calls(fabric, "rr-1", "blue.tar.gz")
    require_condition(lambda: count_delivered(blue) == DATAGRAM_COUNT, "leaf-1 routes by the earlier definition", 40)
    restore_rival_calls(fabric, "rr-2", "red.tar.gz")
    require_condition(lambda: 102 in list_subnet_vnis(fabric, "leaf-2")["red"], "leaf-2 has the later definition", 40)
    require_condition(lambda: count_delivered(blue) == 0, "rack 2 takes only the later definition")
    run_command("nft flush ruleset")
    # Rack 2 has shown leaf-1 the later definition, so leaf-1 has revoked the earlier one.
    require_condition(lambda: all(list_subnet_vnis(fabric, name) == {"blue": [101], "red": [102, 201]} for name in ("leaf-1", "leaf-2")), "red alone has the VNI")
    fabric.check_equal("datagrams from blue after the revocation", count_delivered(blue), 0)
    fabric.wait_until_settled()

    change_network("remove-subnet red --vni 102", "rr-1")
    with record_isolated_calls(fabric):
        # No rack sees the earlier definition before its restore, so none is revoked.
        change_network("add-subnet red --vni 102 --gateway 10.0.2.1/24 --force", "rr-2")
    change_network("add-subnet blue --vni 102 --gateway 10.0.2.1/24 --force", "rr-1")
    restore_rival_calls(fabric, "rr-2")
    fabric.wait_until_settled()
    require_condition(lambda: all(fabric.get_status(name)["detail"]["routing"]["conflicts"] == 1 for name in ("leaf-1", "leaf-2")), "both switches have the conflict")
    fabric.check_equal("datagrams from both networks during the conflict", [count_delivered(blue), count_delivered(red)], [0, 0])
    change_network("remove-subnet red --vni 102", "rr-2")
    require_condition(lambda: count_delivered(blue) == DATAGRAM_COUNT, "blue reaches the subnet after the conflict")
    fabric.check_equal("datagrams from red after the conflict", count_delivered(red), 0)


run_scenario(check_product)
