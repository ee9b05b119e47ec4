# A certificate without client authentication replaces a valid one

**Promise:** S9. docs/security.md requires both extended key usages.

**Trigger:** replace the file of a switch with a certificate that has only `serverAuth`. Then restart the reflector.

**Expected:** `reload_error`, and the earlier certificate stays in use.

**Got:** the status shows the new expiry and no error. The switch cannot reconnect: "incompatible key usage".

**Runs:** 3 of 3. **Control** (both usages): 2 of 2 pass.

**Cause:** `checkOwnCertificate` (internal/sys/pki/load.go:58) verifies only the default usage, server authentication.

**Fix:** verify a second time with `ExtKeyUsageClientAuth`.

**Elsewhere (from the code, not run):** the start and `CheckFiles` presumably share this check. It also passes no `Intermediates`, so a valid chain would be refused.

## Fix

The certificate is verified once per usage, and with the intermediate certificates of its file, which were refused before (`TestCertificateOfIntermediateAuthorityIsLoaded`). The start and `config validate` share the check. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/server_only_certificate_is_loaded.py` shows it.
