#!/usr/bin/env python3
"""H18: a migrating guest reads no broadcast twice, although the copies for its new rack have waited in a queue.

The switches of the destination are stopped for a moment. --control resumes them before the migration.
"""
from harness.queued_broadcasts import check_queued_broadcasts
from harness.recovery import run_scenario

run_scenario(lambda fabric, is_control: check_queued_broadcasts(fabric, is_control, stop_seconds=0.25, bfd_interval="300ms"))
