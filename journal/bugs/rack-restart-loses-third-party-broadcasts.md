# `evpn restart` of a rack process loses third-party broadcasts

- **Promise:** H23.
- **Trigger:** `evpn restart` of a rack process while a host behind FRR sends broadcasts.
- **Got:** They are lost for 0.24 s, although no link goes down and no unicast is lost. 0.4 loses them too.
- **Cause:** `rack.Handover` lacked the flood lease, so the next process granted it anew, and its holder discarded copies for 200 ms.
- **Fix:** the handover names the holder, which renews at once (`TestFloodLeaseOutlastsPlannedRestart`).
- **Remains:** the lease lasts 300 ms, so it still lapses in a longer restart. Extending it for the 5 s of a handover was not built: a holder that does not hear the next process would deliver beside its successor.

Found by a tester (a model). `test/bugs/gateway/rack_restart_loses_third_party_broadcasts.py` failed in 5 of 5 runs, and now passes 10 of 10. It stays listed as intermittent, for a restart that a busy host delays.
