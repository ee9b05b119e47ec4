# A truncated ca file replaces a valid one

**Promise:** S9: an invalid file leaves the earlier one in use, and shows in the status.

**Trigger:** a `ca` file with two authorities, as during their replacement, is overwritten by a copy without its last 200 bytes. A switch of the second authority restarts.

**Expected:** `reload_error`, and the switch reconnects.

**Got:** no error in the status. The reflector refuses the switch: "unknown authority".

**Runs:** 3 of 3. **Control** (a complete copy): 2 of 2 pass.

**Cause:** `loadRoots` (internal/sys/pki/load.go:51) uses `AppendCertsFromPEM`, which succeeds if any block parses.

**Fix:** parse each block, and refuse an incomplete or invalid one.

**Elsewhere (from the code, not run):** `loadUserConfig` uses the same function.

## Fix

Every PEM block must be whole, and every certificate valid, for nodes and for users. `TestEveryTruncationOfSecondAuthorityIsRefused` tries each length. A file that is cut exactly between two blocks is a valid file. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/truncated_authority_file_is_loaded.py` shows it.
