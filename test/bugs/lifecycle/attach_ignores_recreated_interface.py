#!/usr/bin/env python3
"""An attach that succeeds after a hypervisor has recreated the VM's interface connects the guest (H1, H4, H10).

The host's interface vm1 is deleted and created again, as at a restart of the hypervisor. The agent attaches the VM again at once,
and waits for durable. --control attaches 1.5 s later. Each run has 3 restarts, since the result depends on the phase of a 1 s timer.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, measure_first_delivery
from harness.system import require_condition, run_command
from harness.thirdparty import Namespace

MAC, IP = "02:00:00:00:01:01", "192.168.0.1"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]})
    fabric.start_nodes()
    sender, guest = Guest(fabric, 2).attach_and_wait(2).open_udp_socket(), Namespace(fabric)
    receiver = guest.open_udp_socket(7000)

    def create_interface():
        run_command(f"ip link add name vm1 mtu 1390 up type veth peer name eth0 netns {guest.path}")
        guest.run_command(f"ip link set eth0 address {MAC} mtu 1390 up")
        guest.run_command(f"ip address add {IP}/24 dev eth0")

    def attach_and_wait():
        fabric.attach_vm(1, interface="vm1", mac=MAC, ip=IP, managed=True)
        return fabric.call_api("rack-1", "vm/wait", {"rack": 1, "vni": 100, "mac": MAC})["state"]

    def is_connected(timeout):
        return measure_first_delivery(lambda token: sender.sendto(token, (IP, 7000)), receiver, timeout) is not None

    create_interface()
    for number in range(3):
        attach_and_wait()
        require_condition(lambda: is_connected(1), "the guest receives")
        run_command("ip link delete vm1")
        create_interface()
        if is_control:
            time.sleep(1.5)
        state = attach_and_wait()
        fabric.check_true(f"restart {number}: the guest receives within 5 s of attach and vm/wait", is_connected(5),
                          f"vm/wait returned {state}, the state is now {fabric.call_api('rack-1', 'vm/list')[0]['state']}")


run_scenario(check_product)
