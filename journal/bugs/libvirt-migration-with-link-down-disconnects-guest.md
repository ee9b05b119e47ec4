# A libvirt migration with the link down disconnects the guest

Found by a tester (a model).

- **Symptom:** The destination stayed `inactive`, and dropped every frame.
- **Cause:** QEMU sends no RARP on a link that is down, and nothing else activated the port.
- **Fix:** Any frame activates an incoming port, whose guest is probed once the source is gone: [settings-of-incoming-ports.md](../settings-of-incoming-ports.md).
- **Tests:** `test/bugs/clients/libvirt_migration_with_link_down_disconnects_guest.py`, `TestIncomingPortTakesSettingsAndSilentGuestAndEndsWithDevice`.
