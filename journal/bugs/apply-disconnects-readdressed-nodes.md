# `config apply --skip-unreachable` disconnects running nodes whose `listen` has changed

- **Promise:** O19, O20; `config apply --help`: exit status 1 if a change would cut off a rack.
- **Trigger:** The inventory changes the port of both switches of a rack, or of both reflectors. `config apply -i` refuses, because they do not answer there, and suggests `--skip-unreachable`. The operator adds it.
- **Expected:** The rack keeps its last working link, and each switch its last session, as when the replacement has another router ID.
- **Got:** The addition phase replaces the working endpoints, and the files are saved. The rack's guests have no traffic, or the switches have no reflector. The command exits 1, and reports only the skipped nodes. Applying the former inventory repairs the rack.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** `KeepRemoved` (internal/config/transition.go) drops a running peer whose router ID is in the new file. That precedes the checks of `finishRackProcess` and `waitForReflectors` (internal/ops/operator/apply.go). `CheckRemovals` detects a changed endpoint only for a rack process.
- **0e3c786:** It disconnects the rack too, and passes the check of the reflectors (1 run).

Found by an independent tester (a model). `test/bugs/operator/apply_disconnects_readdressed_nodes.py` shows it.

## Fix

A changed endpoint that does not answer is the removal of a link or session. `CheckRemovals` refuses it if it concerns every working link of a rack, by the report of its rack process or of the reflectors, or every session of a switch. `retire` makes the same check before it changes anything.
Tests: the script, and `TestRolloutKeepsLastWorkingEndpoint`. Cost: a new link or reflector in the same edit does not count as a replacement, so it needs an apply of its own first.
