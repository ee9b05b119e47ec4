#!/usr/bin/env python3
"""H8: without a fault, a VM that is paused directly after "vm prepare" loses no frame from its destination rack."""
from harness.delayed_migration import check_early_stop
from harness.recovery import run_scenario

run_scenario(lambda fabric, is_control: check_early_stop(fabric, is_control, lambda source: fabric.call_vm(1, "pause", source.mac)))
