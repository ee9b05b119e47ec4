# A rack process of 0.4 discards the acks of unmanaged VMs

**Promise:** O35. Found by a tester (a model). A regression of df3a885e.

**Showed:** the switches and reflectors are upgraded and the rack process is not, as before step 6 of the upgrade in two halves. A new unmanaged VM is learned, but stays `pending`. With the switches of c4f755eb it becomes `durable`.

**Cause:** `acceptAnnouncement` set `Ack.HeardSwitchCount` on every link. 0.4 decodes its flag, 0x40, as an unknown refusal, and discards the datagram with every other ack in it.

**Fix:** 0d59980e sends the count only to a rack whose path reply states that it decodes it.

**Test:** `operator/previous_rack_discards_acks`.
