#!/usr/bin/env python3
"""A flood drops only the frames of the busiest guests, and none of a tenant segment below 12,800 frames a second (P7).

One guest sends offloaded TCP frames at full segment size, and ignores loss. Another tenant sends 200 datagrams a second.
Cause: admitDatagram (internal/link/shedding/shedding.go) drops by waiting time, from 8 ms, and not by the use of the socket's buffer.
That buffer (datagramBufferSize, 4 MiB whatever rmem_max is) holds only about as long a backlog of full frames, so the kernel drops any tenant's: data_overflows.
--control floods with 530,000 segments of 48 bytes a second, which also overloads the switch.
"""
from harness.deployment import run_scenario
from harness.guards import measure_other_tenant


def check_product(fabric, is_control):
    sent_count, delays = measure_other_tenant(fabric, 1, *((48, 400) if is_control else (1350, 20000)))
    print("sockets of leaf-1:", fabric.get_status("leaf-1")["sockets"])
    fabric.check_equal(f"lost datagrams of the other tenant, of {sent_count}", sent_count - len(delays), 0)


run_scenario(check_product)
