# `evpn web` takes a byte order mark as part of its token

- **Found by:** an independent tester (a model).
- **Promise:** S13; docs/security.md, "Listening beyond loopback".
- **How it shows:** With a `--token-file` in UTF-16, or in UTF-8 with a byte order mark, the server starts, and answers 401 to the token that an editor shows. A TCP-MD5 key file of that kind is refused with the cause.
- **Cause:** `ReadToken` in `internal/ops/web/token.go` trims white space, and checks only the length.
- **Release:** 0e3c786 has it too.

**Fix:** `ReadToken` refuses a byte order mark and zero bytes (`TestTokenWithByteOrderMarkOrInUTF16IsRefused`). A node certificate with a byte order mark got a misleading error, and now loads (`TestCertificateWithByteOrderMarkIsLoaded`).

Test: `test/bugs/operator/web_starts_with_unusable_token.py`.
