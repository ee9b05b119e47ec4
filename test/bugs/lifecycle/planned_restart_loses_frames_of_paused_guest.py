#!/usr/bin/env python3
"""/v1/restart of a rack process keeps the frames that wait in a paused migration within that rack. --control leaves out the restart."""
from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition

FRAME_COUNT = 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(2)
    source, destination = (InterfaceGuest(fabric, 20, interface, has_ipv4=False) for interface in ("vm1", "vm2"))
    captures = [guest.open_packet_socket() for guest in (source, destination)]
    source.attach_to(1, managed=True)
    fabric.require_vm_state(1, source.mac, "durable")
    neighbor = Guest(fabric, 11).attach_and_wait(1, managed=True)

    def require_delivery(mac, capture):
        probe = encode_frame(mac, client.mac, 0x88B6, b"probe")
        require_condition(lambda: client.send_frame(probe) or probe in receive_all(capture, 0.1), f"{mac} gets frames")

    require_delivery(source.mac, captures[0])
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=1)
    fabric.run_vm_command("pause", 1, source.mac)
    frame = encode_frame(source.mac, client.mac, 0x88B5, b"payload")
    for _ in range(FRAME_COUNT):
        client.send_frame(frame)
    # A later frame on the same link shows that the rack process has queued the earlier ones.
    require_delivery(neighbor.mac, neighbor.open_packet_socket())
    if not is_control:
        fabric.call_api("rack-1", "restart")
        require_condition(lambda: fabric.read_log("rack-1").count("msg=started") == 2 and fabric.has_status("rack-1", "serving"), "rack-1 has restarted", 30)
    require_condition(lambda: destination.send_rarp() or fabric.list_vms(1, mac=source.mac)[0]["interface"] == "vm2", "the RARP completes the migration", 30)
    require_delivery(source.mac, destination.open_packet_socket())
    fabric.check_equal("frames that either device gets", sum(receive_all(capture, 0.5).count(frame) for capture in captures), FRAME_COUNT)


run_scenario(check_product)
