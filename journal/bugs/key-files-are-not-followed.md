# `cert` overwrites a key in place, and `config diff` ignores a new TCP-MD5 key

- **Found by:** an independent tester (a model), by reading.
- **How it showed:** a crash could leave half a key, a readable file stayed readable, and a new key gave "No change".
- **Cause:** `os.WriteFile`, and a comparison of paths only.

## Fix

`cert` replaces the file atomically, keeps its owner and group, and removes the access of others (`TestRenewalReplacesFileAndHidesKey`). A reflector reports another key as a change that needs a restart
(`TestNewContentOfKeyFileNeedsRestart`). Cost: until that restart, `config apply FILE` is refused, as for any such change.
