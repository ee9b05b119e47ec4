# A restored backup regains another reflector's votes

A tester (a model) found it by reading. It was shown only in the store.

- **Cause:** the votes of a backup were ignored only while the store was marked as one. Its first commit ended the mark, and kept the key.
- **Fix:** that commit deletes them.
- **Test:** `TestRestoredBackupHasNoVotes`.
