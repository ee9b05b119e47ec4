# A slow switch restores an older list of prefixes

Found by a tester (a model). `test/bugs/recovery/slow_switch_restores_older_prefixes.py` shows it.

- **Promise:** `vm update --prefixes` replaces the list and interrupts nothing (R9, P4).
- **Trigger:** one of a rack's two switches has 100 ms of delay from the rack, and on all that it sends. Two updates are 20 ms apart, and the second adds a prefix.
- **Got:** the added prefix is routed, and then withdrawn everywhere for up to about 250 ms: 10 to 54 datagrams lost, at one per 4 ms, in 8 of 8 rounds. With 1 s between the updates none is lost.
- **Cause:** a `vrf.Slot` has no version, so `Router.compareSlot` (`internal/edge/irb/racks.go`) dates it by its arrival. The slow switch writes the first list above its sibling's record of the second.
  It takes the second list for equal to its table, and writes nothing. The rack's next digests repair it.

Fix: the rack dates it, so siblings write equal records, and a late one loses or is ignored. A record from the future is still replaced. Cost: 8 bytes per slot on a link.

Tests: `recovery/slow_switch_restores_older_prefixes`, `irb.TestSlotIsDatedByItsRack`.
