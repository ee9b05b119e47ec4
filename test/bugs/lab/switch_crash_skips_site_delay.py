#!/usr/bin/env python3
"""L8: `site_rtt` delays the news of a switch's crash, so a reflector of another site notices it half a round trip after the local one.

Cause: the sender delays a stream (Emulator.getStreamDelay), but the kernel closes that of a killed process, and Emulator.receiveEvent
delivers that close at once. So `withdrawal_ms` of a killed switch lacks one delay between sites.

--control pauses the switch instead, which the reflectors notice by BFD.
"""
import datetime
import re

from harness.lab_support import IS_CONTROL, run_check, run_lab, write_file

ROUND_TRIP_MS = 200
SCENARIO = """topology: {sites: 2, reflectors_per_site: 1, switches: 8, racks: 10, vms: 100, site_rtt: %dms}
load: {duration: 3s, moves_per_second: 10}
faults: [{at: 1s, action: %s, target: {role: switch, index: 0}}]
"""
DETECTION = re.compile(r'^time=(\S+)Z .*msg="session (?:closed|suspended)" .*peer=172\.17\.0\.1\b', re.MULTILINE)


def read_detection_time(reflector_index):
    with open(f"history/reflector-{reflector_index}.log") as file:
        return datetime.datetime.fromisoformat(DETECTION.search(file.read())[1])


def has_bug():
    write_file("scenario.yaml", SCENARIO % (ROUND_TRIP_MS, "pause" if IS_CONTROL else "kill"))
    run_lab("run", "scenario.yaml", "--history", "history")
    delay_ms = (read_detection_time(1) - read_detection_time(0)) / datetime.timedelta(milliseconds=1)
    print(f"the remote reflector noticed the fault {delay_ms:.0f} ms after the local one, expected about {ROUND_TRIP_MS // 2}")
    return delay_ms < ROUND_TRIP_MS / 5


run_check(has_bug)
