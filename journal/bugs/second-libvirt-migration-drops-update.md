# A second libvirt migration of a suspended guest drops its settings

Found by a tester (a model).

- **Promise:** P4, P6.
- **Trigger:** `vm update --egress-rate --ips`, `virsh suspend`, and two `virsh migrate --live`.
- **Got:** The last port has the metadata's settings: the rate limit is gone, and a revoked IP is permitted again. No call fails.
- **Runs:** each run fails. `--control` passes.
- **Cause:** The guest sends no frame, so its port stays inactive and the first source withdraws the address. `ReceiveLinkSettings` finds a source only by the address, and `answerSettingsRequest` omits an inactive port. By the code, a guest whose link is down is affected too.
- **0.4:** loses them in the first migration.

Not fixed.

The test is `test/bugs/clients/second_libvirt_migration_drops_update.py`.
