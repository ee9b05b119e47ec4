# `restart --exec` stops a switch whose own certificate has expired

- **Promise:** O14; CHANGELOG.md: `restart` "ends no session of a node with an expired certificate".
- **Trigger:** A switch's certificate expires. `evpn restart leaf-1 --admin DIRECTORY --exec COMMAND` follows, as in the command's help.
- **Expected:** The switch is skipped, with exit status 1.
- **Got:** It is stopped, and its new process exits at the start. The command exits 2. With `-i`, or without `--exec`, the switch keeps running.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause:** `requireValidCertificates` (internal/ops/operator/certificates.go) checks only the target's peers, and `--exec` bypasses the node's own check.
- **0e3c786 and 012c370:** Both have it (1 run each).

Found by an independent tester (a model). `test/bugs/operator/restart_exec_stops_node_with_expired_certificate.py` shows it.

**Fix:** `restart` also checks the certificate of a switch or reflector that it is to stop. A rack process is not checked. Test: the script.
