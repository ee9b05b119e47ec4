# A detach at a cut-off destination is undone

Found by a tester (a model).

- **Symptom:** The caller ended after the attach at a destination without a reflector. The VM was detached there 5 s later, and the source took it back.
- **Cause:** A regression of [the repeated return](../open-migrations.md): the table still named the source, and the device was free.
- **Fix:** The source also reads the device. It does not take back an interface that has been set down since `begin`, as a detach does, nor a device that has been busy for longer than a failing attach holds it. Requiring the descriptor that a failed attach hands back was rejected: a crash loses that, and the guest would end in no rack.
- **A TAP device** showed no detach within 4 s, because its flags are the guest's. A detach now gives it an alias, unless it has one, and the next attach removes that.
- **Tests:** `detach_at_cut_off_destination_is_undone` and `early_detach_of_tap_is_undone` in `test/bugs/clients`.
