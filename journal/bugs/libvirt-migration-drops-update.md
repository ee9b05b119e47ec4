# A libvirt migration reverts `vm update`

Found by a tester (a model).

- **Symptom:** After `virsh migrate`, the egress rate was gone and a revoked IP was permitted again.
- **Cause:** The destination's hook knew only the domain's metadata.
- **Fix:** The destination's rack reads the source's settings: [settings-of-incoming-ports.md](../settings-of-incoming-ports.md).
- **Tests:** `test/bugs/clients/libvirt_migration_drops_update.py`, `TestIncomingPortTakesSettingsAndSilentGuestAndEndsWithDevice`.
