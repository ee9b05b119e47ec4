# A recovery waits for a reflector that is cut off briefly

Found by random simulation (`dense` seed 960100627). It began with [the rounds that outlast a flapping reflector](../flapping-reflectors.md), so 0.4 does not have it.

- **Showed:** joins missed their deadline, because the reflectors served only after the return of one that they could have omitted.
- **Cause:** one harmless suspension at any time of a round made a reflector count as flapping. At its next suspension, 4 s later, every round waited for its answer, also one that had an answer of it already.
- **Fix:** a reflector flaps only if it is suspended within 2 s of its return. A flapping one that is silent is not asked again while its answer stands.
- **Result:** `journal/open/recovery-waits-for-suspended-reflector.yaml` failed in 33 of 45 timing streams, and now in 7 of 150, or 4 with the end marker. The join then has about 120 ms before the reflector returns, and needs as long.
- **Tests:** that scenario, `TestSuspensionLongAfterAnotherInterruptsTheAttempt` and `TestRoundAwaitsNoSilentFlappingReflectorThatHasAnswered`.
