# One switch without TCP stops every recovery in the fabric

**Promise:** C30, C31, C13, B3.

**Trigger:** a packet filter drops one switch's TCP to the reflectors' port, and passes its UDP. Then a reflector restarts.

**Expected:** a bounded wait. A restarted switch serves within 10 s.

**Got:** the reflector never serves (`source_awaited`), nor does any switch that restarts afterwards. After the second reflector's restart, no VM becomes durable and no join completes. Each wait was observed for 12 s. K47 lists only waits that end by themselves.

**Runs:** 3 of 3. Control (UDP is dropped too): 0 of 2.

**Cause:** any reply to a contact probe resets the silence (`Contact.Receive`, internal/peering/contact.go:92), and rounds wait without a bound for a source that is not silent (internal/readiness/round.go:115, 144). Every round includes the switches of every reflector.

**Fix:** add a second, longer timeout after which a source that replies but completes no session is skipped.

**Same mistake:** a reflector without TCP, and a path MTU black hole; not run. The switch's own wait, `probeFeed` in internal/edge/feeds/feed.go.

## Status

Found by an independent tester (a model). `test/bugs/durability/tcp-blocked-switch-blocks-recovery.py` shows it. Open.
