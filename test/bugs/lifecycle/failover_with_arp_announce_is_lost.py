#!/usr/bin/env python3
"""B3, C14, H15: failover_with_rp_filter_is_lost.py with guests that also have arp_announce=2."""
from failover_with_rp_filter_is_lost import check_product
from harness.fabric import run_scenario

run_scenario(lambda fabric, is_control: check_product(fabric, is_control, arp_announce=2))
