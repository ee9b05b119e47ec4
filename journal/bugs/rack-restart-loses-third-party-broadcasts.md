# `evpn restart` of a rack process loses third-party broadcasts

- **Promise:** H23.
- **Trigger:** `evpn restart` of a rack process while a host behind FRR sends broadcasts.
- **Got:** They are lost for 0.24 s, although no link goes down and no unicast is lost. 0.4 loses them too.
- **Cause:** Read, not traced: `rack.Handover` lacks the flood lease, so the next process grants it anew, and its holder discards copies for 200 ms.

Found by a tester (a model). Open. `test/bugs/gateway/rack_restart_loses_third_party_broadcasts.py` fails in 5 of 5 runs, and its control passes.
