# A filtered speaker that reconnects misses the withdrawal of a type 4 route

- **Found by:** an independent tester (a model).
- **Promise:** X7; docs/standard-speakers.md repeats withdrawals "for routes that pass its filter, or once did".
- **How it shows:** While a filtered speaker restarts gracefully, a type 4 route that it holds gets another ES-Import target and is withdrawn. The speaker reconnects, and gets no withdrawal. So it keeps the route until End-of-RIB.
- **Cause:** `Config.FilterTargets` has only the configured targets. `recordFormerTargets` in `internal/interop/rib/formertargets.go` takes ES-Import targets from connected peers, and ignores the `segmentTargetCounts` of a retained source.
- **Release:** 0e3c786 sends a filtered speaker no type 4 route, so the script's setup fails.

Test: `test/bugs/gateway/reconnected_speaker_misses_segment_withdrawal.py`.

## Fix

`recordFormerTargets` also keeps the ES-Import targets of each source that is retained without a session. Test: the script.
