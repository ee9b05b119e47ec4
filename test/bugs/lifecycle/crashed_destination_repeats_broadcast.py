#!/usr/bin/env python3
"""H18: a migrating guest reads no broadcast twice, although the copies for its new rack have waited in its switches through a crash of its process.

--control leaves the crash out.
"""
from harness.queued_broadcasts import check_queued_broadcasts
from harness.recovery import run_scenario

run_scenario(lambda fabric, is_control: check_queued_broadcasts(fabric, False, stop_seconds=1, bfd_interval="2s", should_crash=not is_control))
