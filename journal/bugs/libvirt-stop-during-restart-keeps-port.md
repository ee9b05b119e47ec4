# A domain that stops while its rack process is down leaks its port

Found by a tester (a model).

- **Symptom:** The address stayed live, and the port `failed`.
- **Cause:** The hook tried once, and nothing reconciled later.
- **Fix:** The port ends with its device, and the hook repeats its calls: [settings-of-incoming-ports.md](../settings-of-incoming-ports.md).
- **Tests:** `test/bugs/clients/libvirt_stop_during_restart_keeps_port.py`, `TestIncomingPortTakesSettingsAndSilentGuestAndEndsWithDevice`.
