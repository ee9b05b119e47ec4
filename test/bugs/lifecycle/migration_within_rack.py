#!/usr/bin/env python3
"""A live migration within one rack delivers each frame once, survives a crash, and can be canceled. --control migrates nothing."""
import signal
import struct

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition, run_command


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(2)
    guests = [InterfaceGuest(fabric, 20, f"vm{index}", has_ipv4=False) for index in range(4)]
    mac, captures = guests[0].mac, [guest.open_packet_socket() for guest in guests]
    guests[0].attach_to(1, managed=True)
    fabric.require_vm_state(1, mac, "durable")

    def send_frames(numbers):
        for number in numbers:
            client.send_frame(encode_frame(mac, client.mac, 0x88B5, struct.pack("!I", number)))

    def receive_numbers(index, duration=0.5):
        return [struct.unpack_from("!I", frame, 14)[0] for frame in receive_all(captures[index], duration) if frame[12:14] == b"\x88\xb5"]

    def require_delivery(index):
        require_condition(lambda: send_frames([0]) or receive_numbers(index, 0.1), f"vm{index} gets frames")
        receive_numbers(index)

    def prepare_device(index):
        fabric.run_vm_command("prepare", 1, mac, "--to-interface", f"vm{index}", to_rack=1)

    def get_devices():
        vm = fabric.list_vms(1, mac=mac)[0]
        return vm["interface"], vm.get("next_device", {}).get("interface")

    require_delivery(0)
    if is_control:
        return
    prepare_device(1)
    prepare_device(1)
    fabric.check_equal("wait before the RARP", fabric.run_vm_command("wait", 1, mac, "--timeout", "100ms", must_succeed=False).returncode, 1)
    send_frames(range(1, 21))
    fabric.check_equal("frames at the source", sorted(receive_numbers(0)), list(range(1, 21)))
    fabric.run_vm_command("pause", 1, mac)
    send_frames(range(21, 41))
    fabric.check_equal("frames at the paused source", receive_numbers(0), [])
    guests[1].send_rarp()
    fabric.run_vm_command("wait", 1, mac)
    send_frames(range(41, 61))
    fabric.check_equal("frames at the destination", sorted(receive_numbers(1)), list(range(21, 61)))
    fabric.check_equal("devices after the RARP", get_devices(), ("vm1", None))

    prepare_device(2)
    fabric.run_vm_command("pause", 1, mac)
    send_frames(range(61, 81))
    fabric.run_vm_command("activate", 1, mac)
    fabric.check_equal("frames after a cancellation", sorted(receive_numbers(1)), list(range(61, 81)))
    fabric.check_equal("devices after a cancellation", get_devices(), ("vm1", None))

    prepare_device(2)
    fabric.restart_node("rack-1", signal.SIGKILL)
    fabric.check_equal("devices after a crash", get_devices(), ("vm1", "vm2"))
    require_delivery(1)
    guests[2].send_frame(encode_frame(client.mac, mac, 0x88B6, b"payload"))
    require_delivery(2)

    prepare_device(3)
    run_command("ip link delete vm2")
    require_delivery(3)
    fabric.restart_node("rack-1", signal.SIGKILL)
    fabric.check_equal("devices after the deletion of the source", get_devices(), ("vm3", None))
    require_delivery(3)


run_scenario(check_product)
