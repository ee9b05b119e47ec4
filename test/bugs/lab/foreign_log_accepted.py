#!/usr/bin/env python3
"""L12: `lab check` exits 2 for a history that holds the rack log of another run."""
import glob
import shutil

from harness.lab_support import IS_CONTROL, SCENARIO, run_check, run_lab, write_file


def has_bug():
    write_file("scenario.yaml", SCENARIO % "1s")
    for directory in ("first", "second"):
        run_lab("run", "scenario.yaml", "--history", directory, expected_status=0)
    statuses = set()
    for base, other in (("first", "second"), ("second", "first")):
        mixed_directory = shutil.copytree(base, base + "-mixed")
        if not IS_CONTROL:
            shutil.copy(glob.glob(other + "/rackhost-*.history")[0], mixed_directory)
        statuses.add(run_lab("check", mixed_directory).returncode)
    return statuses != {0 if IS_CONTROL else 2}


run_check(has_bug)
