# `config apply --skip-unreachable` disconnects running nodes whose `listen` has changed

- **Promise:** O19, O20; `config apply --help`: exit status 1 if a change would cut off a rack.
- **Trigger:** The inventory changes the port of both switches of a rack, or of both reflectors. `config apply -i` refuses, because they do not answer there, and suggests `--skip-unreachable`. The operator adds it.
- **Expected:** The rack keeps its last working link, and each switch its last session, as when the replacement has another router ID.
- **Got:** The addition phase replaces the working endpoints, and the files are saved. The rack's guests have no traffic, or the switches have no reflector. The command exits 1, and reports only the skipped nodes. Applying the former inventory repairs the rack.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** `KeepRemoved` (internal/config/transition.go) drops a running peer whose router ID is in the new file. That precedes the checks of `finishRackProcess` and `waitForReflectors` (internal/operator/apply.go). `CheckRemovals` detects a changed endpoint only for a rack process.
- **0e3c786:** It disconnects the rack too, and passes the check of the reflectors (1 run).

Found by an independent tester (a model). `test/bugs/operator/apply_disconnects_readdressed_nodes.py` shows it.
