#!/usr/bin/env python3
"""C14, H12: restored_pending_vm_overrides_higher_sequence.py with a second restart of rack 1 during the partition."""
from harness.recovery import run_scenario
from restored_pending_vm_overrides_higher_sequence import check_scenario

run_scenario(lambda fabric, is_control: check_scenario(fabric, is_control, has_second_restart=True))
