# K31: a working next hop is dropped at a round trip of 400 ms

Found by the simulator, without faults: `final_mismatches` in 6 of 100 seeds.

## Fix

A pause of 50 ms delayed an echo reply beyond 450 ms, so it was discarded. The tunnel failed 100 ms later, before any retry could return. A reply now counts until a tunnel to the most
distant site would fail. None of 500 seeds fails. Test: the scenario `late-echo-between-distant-sites`.
