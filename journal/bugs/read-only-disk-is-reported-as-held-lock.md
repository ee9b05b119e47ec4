# A read-only disk is reported as a lock that another reflector holds

- **Found by:** an independent tester (a model), as a lead.
- **How it shows:** A reflector on a read-only disk exits with "is another reflector using it?".
- **Cause:** `lockDirectory` and `LockEmptyDirectory` gave that hint for every error, also that of creating the file.
- **Fix:** both call `acquireLock`, which reports that case as "the lock file is not writable".

Tests: `TestOnlyHeldLockIsAttributedToAnotherReflector`.
