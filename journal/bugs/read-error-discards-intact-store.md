# One failed read at the start sets an intact store aside

- **Found by:** an independent tester (a model), as a lead.
- **How it shows:** One read fails with EIO while a reflector starts. It moves its database to `corrupt/` and starts empty. A failed read of `RESTORED` made it take a restored backup for an ordinary store.
- **Cause:** `classifyOpenError` attributes EIO to the data, and `isMarkedBackup` took every error for an absent file.
- **Fix:** an I/O error proves no corruption, so `Load` returns it and changes nothing. A running reflector still rewrites its store, because it has the table in memory.
- **Cost:** after a permanent EIO, such as a bad sector or a checksum error of the file system, the reflector starts only once the operator has moved the database away. The error says so.

Tests: `test/bugs/recovery/read_error_discards_intact_store.py`, `TestTransientReadErrorAtStartLosesNothing`.
