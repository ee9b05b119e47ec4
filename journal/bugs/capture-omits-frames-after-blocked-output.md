# `capture` reports 0 missed frames after losing seconds of traffic

- **Promise:** O28.
- **Trigger:** No fault. The reader of `capture --output -` does not read for 4 s, as a pager or a starting dissector. The link carries 100 frames a second.
- **Expected:** Every frame is in the pcap or counted as missed, or the command fails.
- **Got:** Exit 0 and `dropped: 0`. 325 of 600 delivered frames are not in the pcap.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The reader reads at once.
- **Cause:** The command polls and writes in one loop (internal/ops/operator/capture.go:46), so a blocked write lets the 2 s lease end. internal/edge/links/capture.go:56 then discards the buffer and its count, and the next read starts a new capture without a sign of the gap.
- **Suggested fix:** Mark the first read of a capture, and fail a later one whose capture is gone. Poll independently of the output.
- **Same mistake:** By the code: any other 2 s between reads, such as Ctrl-Z, a slow disk or a slow response.

## Fix

The command reads the switch independently of its output. It queues 64 reads, and counts the frames of further ones as missed. A switch marks the read that starts a capture, and a later read with that mark fails the command. Cost: the memory of that queue.

Found by an independent tester (a model). `test/bugs/operator/capture_omits_frames_after_blocked_output.py` shows it.
