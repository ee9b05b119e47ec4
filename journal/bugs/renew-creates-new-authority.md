# `cert --renew` creates a new authority

A lead of an independent tester (a model), which the fixer (a model) reproduced. `test/bugs/operator/renew_creates_new_authority.py` shows it.

- **Trigger:** `evpn cert --renew` with a `--dir` that has no authority, as from another working directory.
- **Got:** exit 0, and certificates that no node accepts (1 run).
- **Cause:** the command always called `OpenAuthority`, which creates a missing one.
- **Fix:** a renewal only loads the authority. Test: `TestRenewalCreatesNoAuthority`.
