# One refused switch stops every recovery in the fabric

**Promise:** C30, C31, C13, B3, B7.

**Trigger:** a rack is removed from the reflectors by `config apply` while its switch is down. That switch returns with its old file, and is refused at its Hello. Then a reflector restarts.

**Expected:** the switch is skipped after `recovery_timeout`.

**Got:** the reflector never serves (`source_awaited`). From then on no restarted switch serves either, although the other reflector is healthy. After the second reflector's restart, no VM becomes durable and no join completes. Each wait was observed for 12 s; the code has no bound.

**Runs:** 4 of 4. Control (the switch stays down): 0 of 3; reflectors serve after 3.3 s.

**Cause:** the refusal (internal/reflector/peers.go:291) follows the OPEN exchange. internal/edge/feeds/feed.go:119 records a refusal only if the session had not started, and line 178 clears it. So the switch keeps answering contact probes (feeds/events.go:47), and is neither flushed nor silent. Own and forwarded rounds wait for it (internal/replication/readiness/round.go:115, 144).

**Fix:** let the reflector treat a member that it has refused as silent until its Introduction. Or accept the session with only the permitted racks, as for a later Hello.

**Same mistake:** `enforceRackLimit` (internal/reflector/security.go) also closes established sessions repeatedly; not run. See tcp-blocked-switch-blocks-recovery.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/refused-switch-blocks-recovery.py` shows it.

A reflector that rejects a first Hello neither answers nor counts that switch's contact probes until it accepts one. Each is then silent for the other, and is skipped after `recovery_timeout`.
Any other repeated closure, such as at `addresses_per_rack`, ends by [exclusion](tcp-blocked-switch-blocks-recovery.md).

Accepting the session with the permitted racks was rejected. The switch cannot tell which rack is withheld, so it would raise that link, and one
refused route would keep its whole batch from being acknowledged. Cost: a switch that every reflector refuses keeps all its links down until `config apply`, as before.
