#!/usr/bin/env python3
"""C33: the address of a deleted unmanaged VM does not return after its timeout.

This is undated_timeout_revives_address with switches that lose their record logs, so only the disk of reflector-1 has the last number.

Cause: a rack process does not store when a VM left, so after a restart its answer to an IdleQuery has no date, and the
tombstone covers only the known number. --control does not restart the rack process.
"""
from harness.recovery import run_scenario
from harness.timeouts import check_timeout_after_missed_moves


def check_product(fabric, is_control):
    check_timeout_after_missed_moves(fabric, restarts_rack=not is_control, keeps_logs=False)


run_scenario(check_product)
