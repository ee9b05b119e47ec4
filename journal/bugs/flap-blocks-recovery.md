# One flapping reflector blocks every recovery

A tester (a model) found it, with a reflector that pauses for 600 ms of every 800.

- **Showed:** an empty reflector and a restarted switch, each in another region, did not serve until the pauses ended. 209 moves were late.
- **Cause:** each suspension started another attempt of every round. The paused reflector also answered no request on a suspended session, and its peers closed sessions that TCP still acknowledged.
- **Fix:** a round outlasts the suspensions of a session that has returned. See [rounds beside a flapping reflector](../flapping-reflectors.md).
- **Tests:** `TestFlappingReflectorBlocksNoRecovery`, `TestAttemptOutlastsRepeatedSuspensions` and `TestMeshSessionOutlastsAPauseUnderLoad`.
