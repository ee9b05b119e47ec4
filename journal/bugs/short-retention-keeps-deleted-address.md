# With a retention of 1 s in a new history, a switch does not finish its sweep

Found by an independent tester (a model).

**Promise:** C21, C32.

**Trigger:** `tombstone_retention: 1s`, the minimum, and a configured switch that has never run. Another switch misses the collection of any VM's tombstone.

**Expected:** it drops the address within 5 s. **Got:** 1 to 4 of 8 switches have it after 15 s. Under `test/blackbox` with such a switch, two had it until the end of the run, 38 s after the heal.

**Runs:** `test/bugs/recovery/short_retention_keeps_deleted_address.py` fails 4 of 4, and 1 of 1 at the parent of 6e0661d. `--control` passes.
About one reconnection in three fails, so a run can pass by chance.

**Cause, from the code:** `staging.verifiedAt` is set only by an answer. The floor can pass it during the 1.5 s of `sweepDelay`.
`mayRestoreLacking` then stays true while `historyLostAt` is not zero, and nothing requests another answer.

**0e3c786:** does not collect in this state.

**Fix:** the Progress of an answered feed raises `staging.verifiedAt`, unless the floor has already reached it.

**Second fix:** the script still failed once in CI, and with 48 runs at once in 4 of 24, and in 7 of 24 at 31b64c7. If the floor had reached the answer's verified time, nothing requested another.
The switch now stages the table again once that reflector is verified beyond the floor. 48 of 48 concurrent runs pass. The script is the only test.
