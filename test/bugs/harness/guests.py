"""Guests in network namespaces, and measurements of their traffic."""

import contextlib
import os
import re
import socket
import subprocess
import threading
import time

from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.system import CLONE_NEWNET, call_libc, require_condition, run_command
from harness.testbed import VNI


class Guest:
    """A network namespace whose eth0 is a TAP device, with MAC 02:00:00:00:01:NUMBER and IP 192.168.0.NUMBER."""

    vni = VNI

    def __init__(self, fabric, number, has_ipv4=True, has_ipv6=False, vni=VNI):
        self.vni = vni
        self.fabric, self.rack, self.frame_socket = fabric, None, None
        self.mac, self.ip = f"02:00:00:00:01:{number:02x}", f"192.168.0.{number}"
        self.parent_descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        call_libc("unshare", CLONE_NEWNET)
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        call_libc("setns", self.parent_descriptor, CLONE_NEWNET)
        self.set_sysctl("ipv6/conf/default/disable_ipv6", int(not has_ipv6))
        self.create_device()
        self.run_command(f"ip link set eth0 address {self.mac} mtu 1390 up")
        if has_ipv4:
            self.run_command(f"ip address add {self.ip}/24 dev eth0")

    def create_device(self):
        self.run_command("ip tuntap add eth0 mode tap")

    def get_namespace_path(self):
        return f"/proc/{os.getpid()}/fd/{self.descriptor}"

    @contextlib.contextmanager
    def enter_namespace(self):
        call_libc("setns", self.descriptor, CLONE_NEWNET)
        try:
            yield
        finally:
            call_libc("setns", self.parent_descriptor, CLONE_NEWNET)

    def run_command(self, command):
        with self.enter_namespace():
            return run_command(command)

    def set_sysctl(self, name, value):
        with self.enter_namespace(), open("/proc/sys/net/" + name, "w") as file:
            file.write(str(value))

    def attach_to(self, rack, **settings):
        self.fabric.attach_vm(rack, tap="eth0", netns=self.get_namespace_path(), **{"vni": self.vni, **settings})
        self.rack = rack

    def attach_and_wait(self, rack, **settings):
        self.attach_to(rack, ip=self.ip, **settings)
        require_condition(lambda: self.fabric.get_rack(self.mac, vni=self.vni) == rack, f"{self.mac} is learned in rack {rack}")
        return self

    def detach_from_rack(self, **settings):
        return self.fabric.call_api(f"rack-{self.rack}", "vm/detach", {"rack": self.rack, "vni": self.vni, "mac": self.mac, **settings})

    def migrate_to(self, rack):
        self.fabric.attach_vm(**{**self.detach_from_rack(migration=True), "rack": rack})
        self.rack = rack

    def open_udp_socket(self, port=0, address="0.0.0.0"):
        with self.enter_namespace():
            result = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
        result.bind((address, port))
        return result

    def open_packet_socket(self):
        with self.enter_namespace():
            result = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
            result.bind(("eth0", 0))
        return result

    def send_frame(self, frame):
        # Protocol 0 receives nothing.
        if self.frame_socket is None:
            with self.enter_namespace():
                self.frame_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        self.frame_socket.sendto(frame, ("eth0", 0))

    def send_rarp(self):
        """Send the frame with which a hypervisor announces a migrated guest."""
        self.send_frame(encode_frame(BROADCAST_MAC, self.mac, 0x8035, encode_arp(3, self.mac, "0.0.0.0", "0.0.0.0", self.mac)))

    def count_ping_replies(self, ip, request_count=10, interval=0.1):
        with self.enter_namespace():
            output = subprocess.run(["ping", "-n", "-q", "-W", "1", "-c", str(request_count), "-i", str(interval), ip], capture_output=True, text=True).stdout
        return int(re.search(r"(\d+) received", output).group(1))


class InterfaceGuest(Guest):
    """A Guest whose eth0 is one end of a veth pair. interface is the name of the host's end."""

    def __init__(self, fabric, number, interface, **options):
        self.interface = interface
        super().__init__(fabric, number, **options)

    def create_device(self):
        run_command(f"ip link add name {self.interface} mtu 1390 type veth peer name eth0 netns {self.get_namespace_path()}")

    def attach_to(self, rack, **settings):
        self.fabric.attach_vm(rack, interface=self.interface, mac=self.mac, **settings)
        self.rack = rack

    def stop_guest(self):
        """Drop every frame that the guest sends, as if its hypervisor had stopped it."""
        self.run_command("tc qdisc replace dev eth0 root pfifo limit 0")

    def resume_guest(self):
        self.run_command("tc qdisc del dev eth0 root")


def receive_all(receiver, duration):
    """Return the datagrams or frames that receiver has, or gets within duration seconds."""
    payloads, deadline = [], time.monotonic() + duration
    with contextlib.suppress(TimeoutError):
        while True:
            receiver.settimeout(max(deadline - time.monotonic(), 0.001))
            payloads.append(receiver.recv(65535))
    return payloads


def measure_longest_gaps(client, guests, action, interval=0.05, max_round_count=1000):
    """Send a datagram from client to each guest per interval during action. Return each guest's longest gap in seconds."""
    sender, receivers = client.open_udp_socket(), [guest.open_udp_socket(9000) for guest in guests]
    for guest, receiver in zip(guests, receivers):
        receiver.setblocking(False)
        client.run_command(f"ip neighbor replace {guest.ip} lladdr {guest.mac} dev eth0 nud permanent")
    received_times, gaps, is_finished = [time.monotonic()] * len(guests), [0.0] * len(guests), threading.Event()

    def exchange_datagrams():
        for _ in range(max_round_count):
            for guest in guests:
                sender.sendto(b"payload", (guest.ip, 9000))
            if is_finished.wait(interval):
                return
            for index, receiver in enumerate(receivers):
                gaps[index] = max(gaps[index], time.monotonic() - received_times[index])
                with contextlib.suppress(BlockingIOError):
                    while receiver.recv(100):
                        received_times[index] = time.monotonic()

    thread = threading.Thread(target=exchange_datagrams, daemon=True)
    thread.start()
    time.sleep(0.5)
    action()
    time.sleep(1.5)
    is_finished.set()
    thread.join()
    return [round(gap, 2) for gap in gaps]


def measure_first_delivery(send_payload, receiver, timeout):
    """Call send_payload(token) every 10 ms. Return the seconds until receiver gets the token, or None."""
    token, start = os.urandom(16), time.monotonic()
    while time.monotonic() - start < timeout:
        send_payload(token)
        if any(token in payload for payload in receive_all(receiver, 0.01)):
            return round(time.monotonic() - start, 3)
    return None


def measure_flow(source, destination, duration, interval=0.005):
    """Send one UDP datagram per interval seconds for duration seconds. Return the losses and the longest gap between arrivals."""
    sender, receiver = source.open_udp_socket(), destination.open_udp_socket()
    target, arrivals, sent_count = (destination.ip, receiver.getsockname()[1]), [], 0
    receiver.setblocking(False)
    start = time.monotonic()
    while (now := time.monotonic()) < start + duration + 1:
        if now < start + duration:
            with contextlib.suppress(OSError):
                sender.sendto(b"x" * 32, target)
            sent_count += 1
        time.sleep(interval)
        with contextlib.suppress(BlockingIOError):
            while receiver.recv(100):
                arrivals.append(time.monotonic())
    instants = sorted([start, *arrivals, start + duration])
    max_gap = max(later - earlier for earlier, later in zip(instants, instants[1:]))
    return {"sent_count": sent_count, "lost_count": sent_count - len(arrivals), "max_gap_ms": round(1000 * max_gap)}
