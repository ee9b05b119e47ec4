#!/usr/bin/env python3
"""H18: a migrating guest reads no broadcast twice, although the copies for its new rack have waited for over 34 s.

That is half of the send time's period. --control resumes the switches before the migration.
"""
from harness.queued_broadcasts import check_queued_broadcasts
from harness.recovery import run_scenario

run_scenario(lambda fabric, is_control: check_queued_broadcasts(fabric, is_control, stop_seconds=36, bfd_interval="20s"))
