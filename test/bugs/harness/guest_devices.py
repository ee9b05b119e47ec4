"""Guests with a macvlan, a VLAN device or a bond."""
import struct
import time

from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_ip
from harness.guests import Guest
from harness.system import require_condition, start_thread

VLAN_ID = 7
TAGGED_ARP_TYPE = struct.pack("!HH", VLAN_ID, 0x806)


class MacvlanGuest(Guest):
    """A Guest whose eth0 is a macvlan on eth0 of parent."""

    def __init__(self, fabric, number, parent):
        self.parent = parent
        super().__init__(fabric, number)

    def create_device(self):
        self.parent.run_command(f"ip link add link eth0 name macvlan0 netns {self.get_namespace_path()} type macvlan mode bridge")
        self.run_command("ip link set macvlan0 name eth0")


def start_vlan_device(guest):
    capture = guest.open_packet_socket()
    capture.setsockopt(263, 8, 1)  # SOL_PACKET, PACKET_AUXDATA: the kernel moves the tag to tp_vlan_tci.

    def answer_tagged_requests():
        reply = encode_arp(2, guest.mac, guest.ip, guest.ip)
        while True:
            frame, control_messages, _, _ = capture.recvmsg(2000, 100)
            has_tag = struct.unpack_from("H", control_messages[0][2], 16)[0] == VLAN_ID
            if has_tag and frame[12:14] == b"\x08\x06" and frame[21] == 1 and frame[38:42] == pack_ip(guest.ip):
                guest.send_frame(encode_frame(frame[22:28].hex(), guest.mac, 0x8100, TAGGED_ARP_TYPE + reply[:18] + frame[22:32]))

    start_thread(answer_tagged_requests)
    guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x8100, TAGGED_ARP_TYPE + encode_arp(1, guest.mac, guest.ip, guest.ip)))


def start_bond(fabric, is_control):
    """Attach two ports with one MAC. The second becomes the active one, unless is_control is set."""
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client, primary = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 20).attach_and_wait(1)
    backup = Guest(fabric, 21, has_ipv4=False)
    backup.attach_to(1, mac=backup.mac, macs=[primary.mac])
    backup.run_command(f"ip link set eth0 address {primary.mac}")
    time.sleep(2)
    active, standby = (primary, backup) if is_control else (backup, primary)
    standby.run_command("ip address flush dev eth0")
    active.run_command(f"ip address replace {primary.ip}/24 dev eth0")
    active.send_frame(encode_frame(BROADCAST_MAC, primary.mac, 0x806, encode_arp(1, primary.mac, primary.ip, primary.ip)))
    require_condition(lambda: client.count_ping_replies(primary.ip, 2) == 2, "the bond answers pings")
    # The neighbor probes that follow the pings end within 7 s.
    time.sleep(7)
    return client, primary, backup, active, standby
