# A switch that is cut off deletes the addresses that its staged copy lacks

Found by random simulation: `dense` seed 100009202, at 9b0f4c1.

**Got:** a switch returns after it has missed a collection, stages a copy, and is cut off again 14 ms later. 1.5 s later it deletes the old addresses that the copy lacks, which counts as `isolated_drops`.

**Cause:** only the suspension or the end of a session stopped a sweep. Here BFD never came up, and a one-way partition still delivered the reflectors' packets, so the suspension took 2 s.
The lease had ended after 500 ms. From then on the switch could neither advertise a lacking address nor receive it, which is the purpose of the 1.5 s.

**Fix:** `Client.SetCutOff`. A switch without a recent exchange with any reflector sweeps nothing, and the delay starts again after the next exchange, as it does after a suspension.
Deferred input and the leaving of a tenant segment already followed the lease.

**Cost:** a deleted address stays on such a switch until 1.5 s after it has a reflector again. With 100, 190 and 200 ms of injected delay on the switch, one run each, the sweep is no later than before.

**Test:** `internal/lab/sim/testdata/sweep-of-cut-off-switch.yaml`, wrong in 13 of 30 timing streams before and in none after. The shrunk seed went from 22 of 30 to none.
