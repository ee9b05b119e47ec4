# libvirt cannot evacuate a rack without links

Found by a tester (a model).

- **Symptom:** The migration failed after 8 s, and the guest stayed disconnected.
- **Cause:** A regression of the transfer of settings, which needs the source's answer.
- **Fix:** If the switches have no path to that rack after 8 s, the metadata applies: [settings-of-incoming-ports.md](../settings-of-incoming-ports.md).
- **Tests:** `test/bugs/clients/libvirt_cannot_evacuate_rack_without_links.py`.
