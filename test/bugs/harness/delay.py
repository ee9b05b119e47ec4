"""A fixed delay between groups of nodes, through a TUN device, for kernels without netem."""

import collections
import fcntl
import itertools
import os
import select
import signal
import struct
import time

from harness.dataplane import get_ip
from harness.system import PR_SET_PDEATHSIG, libc, run_command

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def return_packets(descriptor, delay):
    queue = collections.deque()
    while True:
        if select.select([descriptor], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            queue.append((time.monotonic() + delay, os.read(descriptor, 65535)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def delay_between_sites(sites, round_trip):
    """Give each pair of nodes in different sites that round_trip in seconds. A site is a list of node names."""
    delay_packets([f"from {get_ip(source)} to {get_ip(destination)}" for first_site, second_site in itertools.permutations(sites, 2)
                   for source in first_site for destination in second_site], round_trip / 2)


def delay_packets(selectors, delay):
    """Delay the packets that match one of selectors, which are those of 'ip rule', by delay seconds."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN | IFF_NO_PI))
    for name, value in ("wan/route_localnet", 1), ("wan/accept_local", 1), ("wan/rp_filter", 0), ("all/rp_filter", 0):
        with open(f"/proc/sys/net/ipv4/conf/{name}", "w") as file:
            file.write(str(value))
    commands = ["link set wan txqueuelen 20000 up", "route add default dev wan table 100", "rule add pref 20 lookup local", "rule del pref 0"]
    commands += [f"rule add pref 10 {selector} iif lo lookup 100" for selector in selectors]
    run_command("ip -batch -", "\n".join(commands) + "\n")
    if os.fork() == 0:
        try:
            libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            return_packets(descriptor, delay)
        finally:
            os._exit(1)
