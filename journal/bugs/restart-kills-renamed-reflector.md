# restart_kills_renamed_reflector

- **Promise:** O15, O21.
- **Trigger:** The inventory changes `fabric`. `config apply -i` saves it and asks for `evpn restart`, which is then run.
- **Expected:** The apply, the validation or the restart refuses, and the reflector keeps running.
- **Got:** `config validate` says valid. The reflector executes its binary and exits 2, "the store belongs to another fabric". It stays down and drained. A reverted inventory cannot reach it.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The inventory changes `bfd_interval`.
- **Cause:** internal/daemon/restart.go:22 runs `config validate`, whose `CheckFiles` (internal/daemon/files.go) does not check the store's identity.
- **Suggested fix:** Check the store's identity and format, read-only, in `CheckFiles`.
- **Same mistake:** By the code: a changed `asn`, and a binary that is older than the store's format.

## Fix

`CheckFiles` now reads the store's format and identity, with the code of the start and without a lock. So `config apply`, `config validate` and the check before a restart all refuse.
A directory that the user may not read is skipped. Cost: to rename a fabric, stop each reflector and delete `FABRIC`, as the message says.

Found by an independent tester (a model). `test/bugs/operator/restart_kills_renamed_reflector.py` shows it.
