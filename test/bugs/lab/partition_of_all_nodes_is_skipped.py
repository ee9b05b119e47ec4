#!/usr/bin/env python3
"""L8: a partition whose target is every node cuts them off from each other, or is an error. It is not left out of a passing run.

"""
import json

from harness.lab_support import IS_CONTROL, SCENARIO, run_check, run_lab, write_file


def has_bug():
    far_side = ", from: {role: any}" if IS_CONTROL else ""
    write_file("scenario.yaml", SCENARIO % "3s" + f"faults: [{{at: 1s, action: partition, target: {{role: any}}{far_side}, for: 1s}}]\n")
    result = run_lab("run", "scenario.yaml", "--json")
    if result.returncode == 2 and "faults[0]" in result.stderr:
        return False
    fault_count = len(json.loads(result.stdout)["faults"] or [])
    print("injected faults:", fault_count)
    return fault_count == 0


run_check(has_bug)
