# An invalid `key_file` hides every replaced TCP-MD5 key

- **Found by:** an independent tester (a model).
- **Promise:** O20, O21; docs/operations.md: "a new prefix waits for a pending restart that changes `tcp_md5`".
- **How it shows:** The operator replaces a key and adds a prefix to `allow`, while any `key_file` is missing or has a byte order mark. `config apply -i` exits 0, `config diff -i` prints "No change.", and a speaker in the new prefix gets a session with the old key.
- **Cause:** `listKeyChanges` in `internal/daemon/reload.go` discards the error of `readMD5Keys`, which then returns no key. It relies on `CheckFiles`, whose error `installContent` ignores, because the running settings name the same file.
- **Release:** 0e3c786 has it too.

Test: `test/bugs/gateway/invalid_key_file_hides_replaced_md5_key.py`.

## Fix

Each key is read by itself, and an unreadable one defers each new prefix too. Test: the script.
