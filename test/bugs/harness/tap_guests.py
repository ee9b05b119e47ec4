"""Guests in their own network namespaces, for the scripts that use test/bugs/operator/deployment.py."""
import contextlib
import os
import socket
import threading
import time

from harness.system import CLONE_NEWNET, call_libc, run_command
from harness.testbed import VNI

PORT = 7000


class Guest:
    """A network namespace with the TAP device eth0, the IP 192.168.0.NUMBER and one UDP socket."""

    def __init__(self, number, mtu=1390):
        self.mac, self.ip = f"02:00:00:00:01:{number:02x}", f"192.168.0.{number}"
        parent_descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        call_libc("unshare", CLONE_NEWNET)
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        run_command("ip tuntap add eth0 mode tap")
        run_command(f"ip link set eth0 address {self.mac} mtu {mtu} up")
        run_command(f"ip address add {self.ip}/24 dev eth0")
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        self.socket.bind(("0.0.0.0", PORT))
        self.socket.settimeout(0.2)
        call_libc("setns", parent_descriptor, CLONE_NEWNET)
        os.close(parent_descriptor)
        self.arrivals = {}
        threading.Thread(target=self.receive_datagrams, daemon=True).start()

    def run_command(self, command):
        return run_command(f"nsenter --net=/proc/{os.getpid()}/fd/{self.descriptor} {command}")

    def attach_device(self, deployment, rack, process_name=None, **settings):
        request = {"rack": rack, "vni": VNI, "mac": self.mac, "tap": "eth0", "netns": f"/proc/{os.getpid()}/fd/{self.descriptor}",
                   "ip": self.ip, "managed": True, **settings}
        deployment.call_api(process_name or f"racks-{rack}", "vm/attach", request)
        return self

    def receive_datagrams(self):
        while True:
            with contextlib.suppress(OSError):
                payload = self.socket.recv(10000)
                self.arrivals.setdefault(payload[:16], []).append(time.monotonic())

    def send_datagram(self, ip, size=16):
        """Return the token under which a receiver records the arrival."""
        token = os.urandom(16)
        with contextlib.suppress(OSError):
            self.socket.sendto(token.ljust(size), (ip, PORT))
        return token

    def can_reach(self, receiver, size=16, is_broadcast=False):
        token = self.send_datagram("192.168.0.255" if is_broadcast else receiver.ip, size)
        time.sleep(0.1)
        return token in receiver.arrivals


class Flow:
    """Sends one datagram per interval from sender to receiver, until stop_sending."""

    def __init__(self, sender, receiver, interval=0.01, is_broadcast=False):
        self.sender, self.receiver, self.tokens, self.is_running = sender, receiver, [], True
        self.thread = threading.Thread(target=self.send_datagrams, args=("192.168.0.255" if is_broadcast else receiver.ip, interval), daemon=True)
        self.thread.start()

    def send_datagrams(self, ip, interval):
        while self.is_running:
            self.tokens.append((time.monotonic(), self.sender.send_datagram(ip)))
            time.sleep(interval)

    def stop_sending(self):
        """Return the counts of the flow, and the longest time over which consecutive datagrams were lost."""
        self.is_running = False
        self.thread.join()
        time.sleep(0.3)
        counts = [len(self.receiver.arrivals.get(token, [])) for _, token in self.tokens]
        longest_outage, first_lost_at = 0, None
        for (sent_at, _), count in zip(self.tokens, counts):
            first_lost_at = None if count else first_lost_at or sent_at
            longest_outage = max(longest_outage, sent_at - (first_lost_at or sent_at))
        return {"sent": len(counts), "lost": counts.count(0), "duplicated": sum(count > 1 for count in counts), "outage_ms": round(longest_outage * 1000)}


class InterfaceGuest(Guest):
    """A Guest whose eth0 is a veth. The other end, vmNUMBER, is in the namespace of the nodes."""

    def __init__(self, number):
        super().__init__(number)
        self.interface = f"vm{number}"
        self.run_command("ip link delete eth0")
        self.run_command(f"ip link add eth0 address {self.mac} mtu 1390 up type veth peer name {self.interface} mtu 1390 netns {os.getpid()}")
        self.run_command(f"ip address add {self.ip}/24 dev eth0")

    def attach_device(self, deployment, rack, process_name=None, **settings):
        return super().attach_device(deployment, rack, process_name, tap="", netns="", interface=self.interface, **settings)
