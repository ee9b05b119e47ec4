# `vm wait` fails at a restart of the rack process

- **Promise:** H10, H23.
- **Trigger:** `evpn restart` of a rack process while `vm wait` runs, as it does for minutes in a migration.
- **Got:** The command exits 2, although the VM becomes durable within its timeout.
- **Cause:** The process aborts the request after 1 s, and only the CNI plug-in repeated it. By reading, a poll just after the stop of the loop got a refusal, which no caller repeats.
- **Fix:** both use `Client.RepeatAfterRestart`, and the command keeps its deadline. The remaining requests are aborted before the loop stops. `Migration.Finish` still fails, and can be repeated.

A lead of a tester (a model). Test: `test/bugs/lifecycle/restart_fails_wait.py`.
