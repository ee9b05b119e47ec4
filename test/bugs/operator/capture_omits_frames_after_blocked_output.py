#!/usr/bin/env python3
"""O28: 'capture' counts the frames that it misses while the reader of its output is blocked for 4 s."""
import json
import signal
import subprocess
import threading
import time

from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Guest

FRAME_COUNT, PAYLOAD_SIZE = 600, 1200


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]})
    deployment.start_fabric()
    receiver, sender = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 1 receives")
    capture = subprocess.Popen([deployment.binary, *"capture leaf-1 --admin run --rack 1 --output - --json".split()],
                               cwd=deployment.directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    deployment.cleanups.callback(capture.kill)
    chunks = [capture.stdout.read(24)]
    # The pipe is full after 64 KiB, as with a pager or a dissector that is still starting.
    reader = threading.Timer(0 if is_control else 4, lambda: chunks.append(capture.stdout.read()))
    reader.start()
    tokens = []
    for _ in range(FRAME_COUNT):
        tokens.append(sender.send_datagram(receiver.ip, PAYLOAD_SIZE))
        time.sleep(0.01)
    time.sleep(0.5)
    capture.send_signal(signal.SIGINT)
    reader.join()
    summary, status = capture.stderr.read().decode(), capture.wait()
    pcap = b"".join(chunks)
    delivered = [token for token in tokens if token in receiver.arrivals]
    if len(delivered) < FRAME_COUNT * 0.9:
        raise RuntimeError(f"only {len(delivered)} of {FRAME_COUNT} datagrams were delivered")
    absent_count = sum(token not in pcap for token in delivered)
    print(f"exit {status}, summary {summary.split()}, {absent_count} of {len(delivered)} delivered frames are not in the pcap")
    # A capture that fails does not claim to be complete.
    missed_count = json.loads(summary)["dropped"] if status == 0 else absent_count
    deployment.check_true("the summary counts the missed frames", missed_count >= absent_count, f"{absent_count} absent, {missed_count} counted")


run_scenario(check_product)
