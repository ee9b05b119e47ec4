#!/usr/bin/env python3
"""L12: `lab check` exits 2 for a history log whose records were replaced by zeros."""
import pathlib

from harness.lab_support import IS_CONTROL, SCENARIO, run_check, run_lab, write_file


def has_bug():
    write_file("scenario.yaml", SCENARIO % "2s")
    run_lab("run", "scenario.yaml", "--history", "history", expected_status=0)
    path = next(pathlib.Path("history").glob("rackhost-*.history"))
    original = path.read_bytes()
    used_size = len(original.rstrip(b"\0"))
    statuses = set()
    for offset in (32, used_size // 2, used_size - 200):
        if not IS_CONTROL:
            print(f"{path.name}: zeros from offset {offset} of {used_size} used bytes")
            path.write_bytes(original[:offset].ljust(len(original), b"\0"))
        result = run_lab("check", "history")
        print(*(line for line in result.stdout.splitlines() if "delivered" in line))
        statuses.add(result.returncode)
    return statuses != {0 if IS_CONTROL else 2}


run_check(has_bug)
