# The admin API executes the valid prefix of an invalid JSON body

**Promise:** O31 (400 for invalid JSON, or over 64 KiB).

**Trigger:** a misplaced brace in the body of `/v1/vm/detach`: `{"rack": 1, "vni": 100, "mac": "02:00:00:00:00:01"}, "migration": true}`. Separately, `{}` followed by 70,000 spaces.

**Expected:** HTTP 400, and no change.

**Got:** HTTP 200 for both. The detach ignores `migration`, so it deletes the managed VM and withdraws its address.

**Runs:** 3 of 3. **Control** (valid bodies): 200, and the address stays.

**Cause:** internal/admin/server.go:56 decodes one JSON value, and never reads the rest of the body.

**Fix:** require `io.EOF` from a following `decoder.Token()`. That also applies the size limit to the whole body.

**Same mistake:** every operation, since all use this handler. It also accepts keys in another letter case, such as `"RACK"`. internal/ops/web/server.go:137 decodes the same way.

## Fix

`admin.DecodeRequest` reads the whole body within the size limit, and refuses data after the value. The admin API, `/v1/backup` and `evpn web` use it. Keys in another letter case are still accepted, with the meaning of the documented key. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/admin-accepts-invalid-json.py` shows it.
