# Watchers stay on a reflector that has refused them

Found by a tester (a model).

- **Symptom:** After two of three reflectors had restarted, 44 of 300 watchers hung on the third, which had its 256 streams.
- **Cause:** The selection preferred the present reflector, whatever had become of its stream.
- **Fix:** A reflector whose stream ends without an event is avoided for 10 s, unless no other serves.
- **Tests:** `test/bugs/operator/watch_stays_on_full_reflector.py`, `TestWatchLeavesReflectorAtItsLimitOfStreams`.
