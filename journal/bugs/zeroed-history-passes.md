Promise: L12 (a corrupt history gives exit 2, never PASS).
Trigger: the end of a rack log is zeros, as after an incomplete copy into a preallocated file.
Expected: exit 2.
Got: with zeros after the header, PASS and exit 0 with "unicast delivered 0 of 0" (3 of 3). With zeros from a later offset, a false FAIL with up to 13 wrong answers (3 of 4; the other exits 2). A reflector log zeroed from offset 512 also gives exit 1.
Control: the intact history passes with 177 of 177 packets.
Cause: `Log.Visit` (internal/lab/history/reader.go:62) takes a zero kind as the end. No length or checksum is recorded, and missing planned packets are not detected.
Fix: after stopping the nodes, record each log's used length and checksum in `run.json`. That also fixes `foreign_log_accepted`.
Elsewhere: 9 of 120 single-bit changes in logs gave PASS.

## Fix

Found by an independent tester (a model). `test/bugs/lab/zeroed_history_passes.py` shows it.

A saved `run.json` has the SHA-256 of each log, of the scenario and of itself, and `lab check` verifies them first. That also catches flipped bits, and added or missing logs.
`history.TestChangedHistoryFailsItsChecksums` shows it. Cost: `--history` and `lab check` read the logs once more. A history of 0e3c786 has no checksums, and is checked as before.
