#!/usr/bin/env python3
"""H6, H12, B3: after "vm migrate" has returned a VM to its rack, a restart of the destination does not take its address."""
import pathlib
import threading
import time

from harness.guests import Guest
from harness.recovery import run_scenario
from harness.system import require_condition
from harness.testbed import VNI

MAC = "02:00:00:00:02:01"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]}, reflector_count=2)
    fabric.configs["rack-2"]["data_dir"] = "rack-2.data"
    fabric.start_nodes()
    Guest(fabric, 10).attach_and_wait(3)

    def fail_migration(mac):
        """Kill rack-2 before it answers the attach. The control run kills it before the request."""
        def kill_destination():
            path = pathlib.Path(fabric.get_path("rack-2.data/vms-2.log"))
            require_condition(lambda: mac.encode() in path.read_bytes(), "rack 2 hosts the VM")
            fabric.stop_node("rack-2")

        fabric.wait_until_durable(1, mac)
        fabric.wait_until_settled("rack-2")
        killer = threading.Thread(target=(lambda: fabric.stop_node("rack-2")) if is_control else kill_destination)
        killer.start()
        time.sleep(0.5)
        # The attach now waits for its switches until BFD fails, which leaves time for the kill.
        fabric.drop_packets("links", ["rack-2"], ["switch-3", "switch-4"])
        result = fabric.run_cli("vm", "migrate", "--admin", fabric.get_path("rack-1.sock"), "--rack", 1, "--vni", VNI, "--mac", mac,
                                "--to-rack", 2, "--to-admin", fabric.get_path("rack-2.sock"))
        killer.join()
        fabric.restore_packets("links")
        if result.returncode == 0:
            raise RuntimeError("rack-2 answered before it was killed")
        print(result.stderr.strip()[:60])
        is_rolled_back = bool(fabric.call_vm(1, "list", mac))
        if is_rolled_back:
            fabric.wait_until_durable(1, mac)
        time.sleep(1)
        fabric.start_node("rack-2")
        return is_rolled_back

    def check_racks(description, mac):
        changes = fabric.record_racks(mac, "switch-5", 6)
        fabric.check_true(f"{description}: switch-5 keeps rack 1", [rack for _, rack in changes] == [1], f"(seconds, rack) = {changes}")

    guest = Guest(fabric, 30, has_ipv4=False)
    guest.attach_to(1, managed=True)
    if fail_migration(guest.mac):
        require_condition(lambda: fabric.has_status("rack-2", "serving"), "rack-2 serves")
        time.sleep(2)
        for port in fabric.call_vm(2, "list", guest.mac):
            print("detaching a port of rack 2 in state", port["state"])
            fabric.call_vm(2, "detach", guest.mac)
        check_racks("TAP guest", guest.mac)

    fabric.attach_vm(1, mac=MAC, ip="192.168.0.201", managed=True)
    if fail_migration(MAC):
        check_racks("VM without a device", MAC)


run_scenario(check_product)
