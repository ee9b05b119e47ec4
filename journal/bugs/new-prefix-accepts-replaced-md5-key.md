# A new prefix of `allow` accepts a TCP-MD5 key that has been replaced

- **Found by:** an independent tester (a model).
- **Promise:** O20; docs/operations.md: "a new prefix waits for a pending restart that changes `tcp_md5`".
- **How it shows:** The operator replaces the content of a `key_file`, adds a prefix to `allow`, and runs `config apply -i`. The command asks for a restart, but until then a speaker in the new prefix gets a session with the old key.
- **Cause:** `Reflector.MergeReloadable` in `internal/config/reload.go` compares the paths of the keys. Only `listChanges` in `internal/daemon/reload.go` compares their contents.
- **Release:** 0e3c786 has it too.

**Fix:** `mergeReloadable` uses the same comparison of contents as `listChanges` (`TestNewPrefixWaitsForReplacedKey`).

Test: `test/bugs/gateway/new_prefix_accepts_replaced_md5_key.py`.
