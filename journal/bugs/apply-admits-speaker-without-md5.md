# `config apply -i` admits speakers without their TCP-MD5 key

**Promise:** S12, S7.

**Trigger:** add one prefix to both `allow` and `tcp_md5` in the inventory, and run `evpn config apply -i`. The reflector has TLS, listens beyond loopback, and is not `insecure`.

**Expected:** a speaker without the key gets no session.

**Got:** any host of the new prefix establishes an unsigned session, and receives the exported VM routes. This lasts until the reflector restarts. The command exits 1 and says that some changes need a restart, but not that the prefix is unauthenticated meanwhile.

**Runs:** 4 of 4. **Control** (restart before connecting): passes, 2 of 2.

**Cause:** `Reflector.MergeReloadable` (internal/config/reload.go:31) takes the new `Allow` but keeps the old `MD5Keys`. `installContent` (internal/daemon/reload.go:95, 106) applies that merge. Only the new file is validated; the merged configuration would fail `requireReflectorSecurity`.

**Fix:** validate the merged configuration, and defer an `allow` prefix that has no installed key. Or install the keys on the listener first.

**Elsewhere (from the code, not run):** the new speaker's `filters` entry and `gateway.vteps[].sources` also wait for the restart while `allow` takes effect, so it gets every route (X4). Nothing validates new `switches` and `mesh` entries against the old `tcp_md5` prefixes or the old gateway's rack IDs.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/apply_admits_speaker_without_md5.py` shows it.

The rule: a reloadable key must not take effect before the guards that need a restart. While `tcp_md5`, `filters`, `gateway`, `listen` or `insecure` differ from the running values, `MergeReloadable` takes the
intersection of the old and the new `allow`. So a removal still applies at once, and an addition is reported as needing the restart. Installing keys on the listener would have left `filters` and `sources` open.
`config.TestNewSpeakersWaitForTheirGuards` shows it. Cost: an addition to `allow` that is made together with an unrelated change of those keys waits too.
