"""Additions to harness.py: the --control flag, veth guests, and ARP requests."""
import os
import socket
import sys

from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition


def take_control_flag():
    """Remove --control from sys.argv, and return whether it was present."""
    is_control = "--control" in sys.argv
    if is_control:
        sys.argv.remove("--control")
    return is_control


def attach_veth_guest(fabric, number, rack, **settings):
    """Return a guest whose eth0 is a veth. Its peer, vmNUMBER, is attached as 'interface'."""
    guest = Guest(fabric, number)
    guest.run_command("ip link del eth0")
    guest.run_command(f"ip link add eth0 address {guest.mac} mtu 1390 type veth peer name vm{number} mtu 1390 "
                      f"netns /proc/{os.getpid()}/fd/{guest.parent_descriptor}")
    guest.run_command("ip link set eth0 up")
    guest.run_command(f"ip address add {guest.ip}/24 dev eth0")
    fabric.attach_vm(rack, interface=f"vm{number}", mac=guest.mac, ip=guest.ip, **settings)
    guest.rack = rack
    require_condition(lambda: fabric.get_rack(guest.mac) == rack, f"{guest.mac} is learned in rack {rack}")
    return guest


def announce_ips(guest, ips):
    with guest.open_packet_socket() as sender:
        for ip in ips:
            sender.send(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, ip, ip)))


def resolve_ips(guest, ips, duration=0.3):
    """Broadcast one ARP request per IP. Return the sender MACs of the replies, by IP."""
    macs_by_ip = {ip: [] for ip in ips}
    with guest.open_packet_socket() as packet_socket:
        packet_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        for ip in ips:
            packet_socket.send(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, guest.ip, ip)))
        for frame in receive_all(packet_socket, duration):
            if frame[12:14] == b"\x08\x06" and frame[21] == 2:
                macs_by_ip.get(socket.inet_ntoa(frame[28:32]), []).append(frame[22:28].hex(":"))
    return macs_by_ip


def get_bound_macs(fabric, name):
    """Return the MAC of each live binding of the node name, by IP."""
    bindings = fabric.call_api(name, "bindings", {"limit": 10000}) or []
    return {binding["ip"]: binding["mac"] for binding in bindings if not binding.get("withdrawn_at")}
