# A second prepare loses the frames of the pause

Found by a tester (a model).

- **Symptom:** After a prepare within the rack and one to another rack, 0 of 50 datagrams arrived.
- **Cause:** `startDeparture` ignored the standby, for which `PauseVM` then queued.
- **Fix:** It refuses with `conflict`, as the opposite order did. `Migration.Prepare` checks that before it attaches the destination.
- **Tests:** `test/bugs/clients/second_prepare_loses_paused_frames.py`.
