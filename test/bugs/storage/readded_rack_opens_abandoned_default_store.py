#!/usr/bin/env python3
"""S1, H20, H21: a rack that is added with a retired ID gets none of its VMs, and attached VMs outlast a restart.

A rack process has the default data_dir. Its only rack, 3, is retired and replaced by rack 4, and the VNI goes to another tenant. Later
a reload adds a new rack 3. The next restart drops every VM of rack 4, and connects the former tenant's guest to the next tenant.

Cause: the default is named after the lowest rack ID. The start with rack 4 leaves the store of rack 3 in place, and creates another.
selectContents (internal/agent/location.go) later prefers the abandoned one to the one that the location files name. --control sets data_dir.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition


def check_product(fabric, is_control):
    def configure_racks(*rack_ids):
        config = fabric.configs["rack-3"]
        config["racks"] = [{**config["racks"][0], "id": rack_id} for rack_id in rack_ids]
        fabric.configs["switch-1"]["links"] = [{"rack": rack_id, "address": config["listen"]} for rack_id in rack_ids]
        fabric.configs["reflector-1"]["switches"][0]["racks"] = list(rack_ids)
        for name in ("reflector-1", "switch-1"):
            fabric.restart_node(name)

    fabric.build_configs({3: [1], 2: [2]})
    if is_control:
        fabric.configs["rack-3"]["data_dir"] = fabric.get_path("rack-data")
    fabric.start_nodes()
    former_guest = Guest(fabric, 20).attach_and_wait(3, managed=True)
    fabric.stop_node("rack-3")
    configure_racks(4)
    fabric.configs["rack-3"]["retired_racks"] = [{"id": 3, "time": "2027-01-10T18:00:00Z"}]
    fabric.start_node("rack-3")
    fabric.wait_until_settled(*fabric.configs)
    require_condition(lambda: fabric.get_rack(former_guest.mac) is None, "the address of the retired rack is withdrawn", 30)
    next_guest, server = Guest(fabric, 10).attach_and_wait(2, managed=True), Guest(fabric, 11)
    fabric.call_api("rack-3", "vm/attach", {"rack": 4, "vni": server.vni, "tap": "eth0", "netns": server.get_namespace_path(), "ip": server.ip, "managed": True})
    configure_racks(3, 4)
    del fabric.configs["rack-3"]["retired_racks"]
    fabric.apply_config("rack-3")
    fabric.wait_until_settled(*fabric.configs)
    if [next_guest.count_ping_replies(guest.ip) for guest in (server, former_guest)] != [10, 0]:
        raise RuntimeError("expected replies only from the guest of rack 4 before the restart")
    fabric.restart_node("rack-3")
    time.sleep(3)
    fabric.check_equal("replies of the former tenant's guest to the next tenant", next_guest.count_ping_replies(former_guest.ip), 0)
    fabric.check_equal("replies of the guest of rack 4", next_guest.count_ping_replies(server.ip), 10)


run_scenario(check_product)
