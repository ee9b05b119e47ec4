#!/usr/bin/env python3
"""Tenant segments share the reads of a rack process, so a flood delays another tenant by a p99 of about 34 ms (P7).

64 guests of one tenant send 200 Mbit/s in all, as offloaded TCP frames with a segment size of 8. The check allows 150 ms.
Cause: readDevice (internal/sys/driver/devices.go) gives each backlogged port at least one read per round, and SplitOffloaded turns that
into up to 8,190 frames. The tenant segment's share of 512 frames is never charged for the excess.
--control sends the same frames with a segment size of 1,350.
"""
from harness.deployment import run_scenario
from harness.guards import measure_other_tenant


def check_product(fabric, is_control):
    sent_count, delays = measure_other_tenant(fabric, 64, 1350 if is_control else 8, 400)
    p99 = delays[len(delays) * 99 // 100]
    fabric.check_true("p99 of the other tenant's delay is below 0.15 s", p99 < 0.15, f"{p99:.3f} s, median {delays[len(delays) // 2]:.3f} s, {len(delays)} of {sent_count} received")


run_scenario(check_product)
