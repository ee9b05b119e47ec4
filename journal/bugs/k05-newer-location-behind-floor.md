# K5: an older location replaces a newer one

Promise: B3, C14.

Trigger: switch-3 missed a collection and has the only copy of a move. Both reflectors restart with old disks; the new rack has no link.

Expected: rack 2, or an error status; convergence within 15 s.

Got: rack 2, then rack 1 until the link returns.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Fix

Found by an independent tester (a model). The script's record looked old because of its low sequence number, which [revisions](k10-low-sequence-lost-after-restart.md) have repaired.
`journal/open/newer-record-behind-floor.yaml` has a record that really is old, and still failed under 16 of 30 timing streams.

The rule that broke: a switch that is behind took the reflectors' lack of a record for its deletion, although they held an earlier claim of that address. The tombstone would have replaced that claim too.

- The switch now sends its old records in a Withheld message. A reflector merges one over an earlier live claim, so restarted switches get it too.
- The sweep keeps a record while the staged copy has an earlier claim in another rack. That ends when the address is claimed again or times out.
- The order of the claims decides, and not that of the numbers, because a VM that was created again may have a lower number. `admitAddress` had that mistake too.

Cost: one new message, which 0e3c786 ignores. A switch that is behind sends its old records instead of omitting them.

Tests: the script, the scenario (0 of 30), `TestSweepDoesNotStepBackToAnEarlierClaim`, `TestWithheldRecordReplacesOnlyAnEarlierLiveClaim`.

The script is `test/bugs/recovery/k05_newer_location_behind_floor.py`.
