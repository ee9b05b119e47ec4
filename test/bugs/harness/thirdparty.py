"""Helpers for third-party switches: an underlay bridge, FRR configured as in docs/third-party-switches.md, and packet filters."""

import contextlib
import os
import pathlib
import socket
import struct
import subprocess
import threading
import time

from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.system import CLONE_NEWNET, call_libc, require_condition, run_command
from harness.testbed import ASN, VNI

FRR_DIRECTORIES = ("/usr/lib/frr", "/usr/libexec/frr")


def apply_nftables(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True, capture_output=True)


def enable_vxlan(fabric):
    """Set vxlan: true on every switch, and assign its router ID to the loopback device."""
    for name, config in fabric.configs.items():
        if name.startswith("switch"):
            config["vxlan"] = True
            run_command(f"ip address add {config['router_id']}/32 dev lo")


def open_vtep_socket(number):
    """Return the VXLAN socket of a scripted VTEP at 192.0.2.NUMBER."""
    run_command(f"ip address add 192.0.2.{number}/32 dev lo")
    result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    result.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
    result.bind((f"192.0.2.{number}", 4789))
    return result


def encode_vxlan(frame, vni=VNI):
    return struct.pack("!II", 8 << 24, vni << 8) + frame


def build_underlay(fabric):
    """Move reflector N to 192.0.2.N on a bridge that FRR hosts can join."""
    run_command("ip link add name underlay address 02:ff:00:00:00:01 up type bridge")
    for name, config in fabric.configs.items():
        if name.startswith("reflector"):
            config["listen"] = config["listen"].replace("127.0.0.", "192.0.2.")
            config["allow"] = ["192.0.2.16/28", "127.0.3.0/24"]
            run_command(f"ip address add {config['listen'].split(':')[0]}/24 dev underlay")
        if not name.startswith("rack"):
            config["insecure"] = True
        for peer in config.get("mesh", []) + config.get("reflectors", []):
            peer["address"] = peer["address"].replace("127.0.0.", "192.0.2.")
    enable_vxlan(fabric)


class Namespace(Guest):
    """A network namespace without devices, and with IPv6 disabled."""

    def __init__(self, fabric):
        self.fabric = fabric
        self.parent_descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        call_libc("unshare", CLONE_NEWNET)
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        call_libc("setns", self.parent_descriptor, CLONE_NEWNET)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        self.set_sysctl("ipv6/conf/default/disable_ipv6", 1)
        self.run_command("ip link set lo up")


class BridgedHost(Namespace):
    """A host on the bridge of an FRRSwitch, with the MAC and IP of Guest(number)."""

    def __init__(self, switch, number):
        super().__init__(switch.fabric)
        self.mac, self.ip = f"02:00:00:00:01:{number:02x}", f"192.168.0.{number}"
        switch.run_command(f"ip link add name host{number} up master br100 type veth peer name eth0 netns {self.path}")
        self.run_command(f"ip link set eth0 address {self.mac} mtu 1390 up")
        self.run_command(f"ip address add {self.ip}/24 dev eth0")


def send_gratuitous_arp(host):
    if not hasattr(host, "announcement_socket"):
        host.announcement_socket = host.open_packet_socket()
    host.announcement_socket.send(encode_frame(BROADCAST_MAC, host.mac, 0x806, encode_arp(1, host.mac, host.ip, host.ip)))


class FRRSwitch(Namespace):
    """zebra and bgpd at 192.0.2.NUMBER, with a session to each reflector."""

    def __init__(self, fabric, number, timers="1 3", router_settings=""):
        super().__init__(fabric)
        self.number, self.address = number, f"192.0.2.{number}"
        run_command(f"ip link add name port{number} up master underlay type veth peer name uplink netns {self.path}")
        for command in (
            f"ip address add {self.address}/24 dev uplink", "ip link set uplink up", "ethtool -K uplink tx off",
            "ip route add 10.0.0.0/24 via 192.0.2.1", "ip link add name br100 type bridge mcast_snooping 0",
            f"ip link add vxlan100 mtu 1390 type vxlan id {VNI} local {self.address} dstport 4789 nolearning",
            "ip link set vxlan100 master br100", "bridge link set dev vxlan100 learning off flood off",
            "ip link set vxlan100 up", "ip link set br100 up",
        ):
            self.run_command(command)
        self.set_sysctl("ipv4/conf/br100/arp_accept", 1)
        # FRR drops its privileges before it opens its files.
        self.directory = fabric.get_path(f"frr-{number}")
        os.mkdir(self.directory)
        os.chmod(fabric.directory, 0o711)
        os.chmod(self.directory, 0o777)
        neighbors = [config["listen"].split(":")[0] for name, config in fabric.configs.items() if name.startswith("reflector")]
        settings = ["remote-as 65000", "port 1790", "timers connect 1"] + ([f"timers {timers}"] if timers else [])
        lines = ["router bgp 65000", f" bgp router-id {self.address}", " no bgp default ipv4-unicast", " " + router_settings]
        lines += [f" neighbor {neighbor} {setting}" for neighbor in neighbors for setting in settings]
        lines += [" address-family l2vpn evpn", *(f"  neighbor {neighbor} activate" for neighbor in neighbors), "  advertise-all-vni", " exit-address-family", ""]
        with open(os.path.join(self.directory, "bgpd.conf"), "w") as file:
            file.write("\n".join(lines))
        with open(os.path.join(self.directory, "zebra.conf"), "w"):
            pass
        self.start_daemon("zebra")
        require_condition(lambda: "Interface lo" in self.run_vtysh("show interface lo"), "zebra answers")
        self.start_daemon("bgpd")

    def start_daemon(self, program):
        path = next(path for directory in FRR_DIRECTORIES if os.path.exists(path := os.path.join(directory, program)))
        with self.enter_namespace():
            self.fabric.start_process(f"{program}-{self.number}", [
                path, "--vty_port", "0", "--vty_socket", self.directory, "--socket", f"{self.directory}/zserv", "--log", "stdout",
                "--pid_file", f"{self.directory}/{program}.pid", "--config_file", f"{self.directory}/{program}.conf"])

    def run_vtysh(self, command):
        return subprocess.run(
            ["vtysh", "--vty_socket", self.directory, "--config_dir", self.directory, "--command", command], capture_output=True, text=True).stdout


class Flow:
    """Numbered UDP datagrams from sender to address, one per interval seconds, which receiver records."""

    def __init__(self, sender, receiver, address=None, port=7000, interval=0.005):
        self.receiver, self.sender = receiver.open_udp_socket(port), sender.open_udp_socket()
        self.sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        self.sender.setblocking(False)
        self.receiver.setblocking(False)
        self.destination, self.interval = (address or receiver.ip, port), interval
        self.send_times, self.received_numbers, self.is_stopped = [], [], False
        self.thread = threading.Thread(target=self.exchange_datagrams, daemon=True)
        self.thread.start()

    def exchange_datagrams(self):
        while not self.is_stopped:
            with contextlib.suppress(OSError):
                self.sender.sendto(struct.pack("!I", len(self.send_times)), self.destination)
            self.send_times.append(time.monotonic())
            time.sleep(self.interval)
            self.read_datagrams()

    def read_datagrams(self):
        with contextlib.suppress(OSError):
            while True:
                self.received_numbers.append(struct.unpack("!I", self.receiver.recv(4))[0])

    def stop_sending(self):
        """Return the number of lost datagrams, the number of duplicates, and the longest loss interval in seconds."""
        self.is_stopped = True
        self.thread.join()
        time.sleep(0.2)
        self.read_datagrams()
        received, longest_loss, loss_start = set(self.received_numbers), 0, None
        for number, sent_at in enumerate(self.send_times):
            loss_start = None if number in received else loss_start or sent_at
            longest_loss = max(longest_loss, sent_at - loss_start if loss_start else 0)
        return len(self.send_times) - len(received), len(self.received_numbers) - len(received), round(longest_loss, 3)


def record_locations(fabric, mac, name, duration):
    """Poll the rack of mac at the node name for duration seconds. Return each change as (seconds, rack)."""
    changes, start = [], time.monotonic()
    while (elapsed := time.monotonic() - start) < duration:
        rack = fabric.get_rack(mac, name)
        if not changes or changes[-1][1] != rack:
            changes.append((round(elapsed, 2), rack))
        time.sleep(0.005)
    return changes


class FRRSwitchInFabricAS(FRRSwitch):
    def start_daemon(self, program):
        path = pathlib.Path(self.directory, "bgpd.conf")
        path.write_text(path.read_text().replace(str(ASN), str(self.fabric.configs["reflector-1"]["asn"])))
        super().start_daemon(program)
