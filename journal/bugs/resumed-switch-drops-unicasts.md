# A switch drops every unicast for 1 s after a long pause

Found by a tester (a model).

**Promise:** C9.

**How it showed:** one of a rack's two switches is paused for 32 s, and its sibling carries the flows. At its resumption, 2 of 8 flows stop for 0.95 s and 2 for 0.44 s. After a pause of 27 s no datagram is lost.

**Cause:** `DropOutdatedFrame` drops for 1 s after a pause of 30 s, and now covers [unicasts](../dated-unicasts.md). The switch answers BFD and echoes meanwhile, so the flows return to it, and it drops frames that were sent after the resumption.

0.4 passes the script, so this is a regression.

**Fix:** in that second a frame passes if its date is the present, unless it is also that of the pause's start, which the wrapped date cannot tell apart. So only a pause that ends within 1 s of a multiple of 68.7 s still costs that second.
`TestTunneledUnicastHasTheTimeOfItsSender` shows it too.

**Test:** `test/bugs/forwarding/resumed_switch_drops_unicasts.py`.
