# K10: a route with a low sequence is lost

Promise: B4, C18, H10.

Trigger: Empty reflectors acknowledge sequence 100, and restart with intact disks while its switch is down. A switch that knows the collection floor reconnects.

Expected: rack 1, no answer, or no acknowledgement; convergence within 15 s.

Got: reflector-1 serves the address, then serves without it until switch-1 returns.

Runs: 2 of 2 exit 1. The control uses the default sequence: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Status

Found by an independent tester (a model). `test/bugs/known/k10_low_sequence_lost_after_restart.py` shows it. Open.
