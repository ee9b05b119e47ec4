# `restart --exec` stops a rack process whose certificate has expired

- **Promise:** O14.
- **Trigger:** A rack process's certificate expires. `evpn restart racks-1 --admin DIRECTORY --exec COMMAND` follows.
- **Expected:** It is skipped, with exit status 1, as a switch is.
- **Got:** It is stopped, and its new process exits at the start. So its racks are down until the certificate is replaced.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** `restartNode` (internal/ops/operator/restart.go) returns for a rack process before `requireValidCertificates`. `Survey.hasInvalidCertificate` is indexed by router ID, which a rack process lacks.
- **0e3c786:** It has the bug (1 run).

Found by an independent tester (a model). `test/bugs/operator/restart_exec_stops_rack_with_expired_certificate.py` shows it.

## Fix

`restart` reads the status of each node, of any role, just before it stops it. It skips the node if its certificate or the issuer has expired, or if it reports `certificate.reload_error`, since the next process would load the same files. Tests: the script, and `TestRestartKeepsNodeThatCouldNotLoadItsCertificate`. Cost: an `--exec` command that itself replaces the files needs `--force`.
