# `restart` disconnects a switch whose certificate has expired

A lead of an independent tester (a model), which the fixer (a model) reproduced. `test/bugs/operator/restart_disconnects_switch_with_expired_certificate.py` shows it.

- **Trigger:** one switch's certificate expires while its sessions go on. `evpn restart --all` follows.
- **Got:** the first reflector restarts, the switch cannot connect to it again, and the command fails (1 run).
- **Cause:** the command took the switch, whose admin API fails verification, for a dead one.
- **Fix:** without `--force`, it skips a reflector or switch that has a session with such a node, and names that. Test: `TestRestartKeepsSessionOfExpiredPeer`.
