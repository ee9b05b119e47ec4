#!/usr/bin/env python3
"""Unless remove-subnet fails, no packet passes between a network and a later VM in the removed VNI, also after a retirement was undone.

A site is cut off, and looks dead. The operator retires its switch and rack process, and undoes that as docs/incidents.md says.
remove-subnet then succeeds, although that switch is in every reflector's configuration, is cut off, and still routes the subnet.
Cause: removalTracker.listSwitches (internal/reflector/removals.go) omits a switch whose attachments are all removed, even if a report names it as unanswered.

--control leaves out the retirement.
"""
from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest, count_datagrams


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    server, former = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 1, 102)
    require_condition(lambda: former.count_ping_replies(server.ip, 1) == 1, "blue routes between its subnets")
    fabric.isolate_nodes(["leaf-1", "racks-1"])
    fabric.wait_for_closed_sessions(1)
    if not is_control:
        fabric.run_evpn("retire leaf-1 racks-1 -i inventory.yaml", 0)
        fabric.write_inventory()
        fabric.run_evpn("config apply --skip-unreachable -i inventory.yaml", 1)
    require_condition(lambda: all("10.0.0.1" in [peer["router_id"] for peer in fabric.call_api(name, "peers")] for name in ("rr-1", "rr-2")),
                      "each reflector has leaf-1 in its configuration")
    fabric.detach_vm(1, former.mac, 102)
    exit_status, _ = fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml")
    later = attach_guest(fabric, 12, 1, 102, should_wait=False)
    later.run_command("ip neighbor replace 10.0.2.1 lladdr be:00:00:00:00:01 dev eth0")
    fabric.check_equal("datagrams from the later tenant to blue after a successful removal", 0 if exit_status else count_datagrams(later, server), 0)


run_scenario(check_product)
