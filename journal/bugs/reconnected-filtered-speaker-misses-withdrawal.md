# A filtered speaker that reconnects misses a recent withdrawal

- **Found by:** an independent tester (a model).
- **Promise:** X7; docs/standard-speakers.md repeats withdrawals "for routes that pass its filter, or once did".
- **How it shows:** While a speaker with a filter for 65000:100 is disconnected, a route that it holds changes to 65000:200 and is withdrawn. It reconnects within a second, and gets no withdrawal. Under graceful restart it keeps the route until End-of-RIB.
- **Cause:** `recordFormerTargets` in `internal/interop/rib/formertargets.go` keeps only the targets of the peers that are connected at the change.
- **Release:** 0e3c786 does not have it. dc5735c2 added that function.

**Fix:** The RIB keeps each former target that a configured filter has, whether its speaker is connected or not. The configuration bounds that list. `TestFilteredPeerGetsWithdrawalThatItMissedWhileDisconnected` fails without it.

Test: `test/bugs/gateway/reconnected_filtered_speaker_misses_withdrawal.py`.
