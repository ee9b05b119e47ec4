#!/usr/bin/env python3
"""H8: a detached source counts as paused, so a VM that is detached directly after "vm prepare" loses no frame."""
from harness.delayed_migration import check_early_stop
from harness.recovery import run_scenario

run_scenario(lambda fabric, is_control: check_early_stop(fabric, is_control, lambda source: source.detach_from_rack(migration=True)))
