#!/usr/bin/env python3
"""S1: no frame of a detached VM reaches a VM that is attached to its VNI a second later.

Unicasts wait in the socket of a paused ingress. Both VMs are detached, and the VNI's next tenant gets the destination's MAC. Its
rack process has a planned restart before the switch resumes.

Cause: a restored port has no attachedAt (internal/rack/vms.go), although the handover has the fabric time. --control omits the restart.
"""
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed import attach_guest

PAYLOAD = b"data of the former tenant"


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    former_sender, former_receiver = attach_guest(fabric, 11, 1, 101), attach_guest(fabric, 12, 2, 101)
    require_condition(lambda: former_sender.count_ping_replies(former_receiver.ip, 2), "the guests reach each other")
    sender = former_sender.open_udp_socket()
    fabric.processes["leaf-1"].send_signal(signal.SIGSTOP)
    for _ in range(20):
        sender.sendto(PAYLOAD, (former_receiver.ip, 9000))
    time.sleep(0.05)
    fabric.detach_vm(1, former_sender.mac, 101)
    fabric.detach_vm(2, former_receiver.mac, 101)
    time.sleep(2)
    receiver = attach_guest(fabric, 12, 2, 101).open_udp_socket(9000)
    if not is_control:
        fabric.call_api("racks-2", "restart")
        require_condition(lambda: fabric.read_log("racks-2").count("msg=started") == 2 and fabric.get_status("racks-2").get("serving"), "racks-2 has restarted")
    time.sleep(1)
    fabric.processes["leaf-1"].send_signal(signal.SIGCONT)
    fabric.check_equal("datagrams of the former tenant", sum(PAYLOAD in payload for payload in receive_all(receiver, 3)), 0)


run_scenario(check_product)
