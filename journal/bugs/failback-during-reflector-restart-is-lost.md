# A further MAC that fails back during a reflector's restart stays in the standby's rack

Found by an independent tester (a model).

- **Promise:** B3, C14, H15.
- **Script:** `test/bugs/lifecycle/failback_during_reflector_restart_is_lost.py`.
- **Trigger:** The only reflector restarts, or is paused. Meanwhile a macvlan with `rp_filter=2` fails over and, 150 to 500 ms later, back. Each failover has one gratuitous ARP. The guest's `eth0` is in the same subnet.
- **Got:** The address moves to the standby's rack, which has sent earlier. The primary gets 0 of 100 datagrams in 6 of 6 runs. In two runs of 60 s the loss lasted 48 s, and the whole run. It passes with 2 s between the failovers, with `rp_filter=0`, or with another broadcast after each gratuitous ARP.
- **Cause:** `yieldFloatingMAC` (`internal/rack/floating.go`) ignores gratuitous ARP because of `mayBeFromProxy`. The primary's rack keeps the MAC active and accepted, so the failback starts no announcement, and the standby's pending one wins. The probes of the superseded MAC cause no frame from it.
- **0e3c786:** fails too. 9e7446b passes, so it is a regression of 9927460.

## Fix

Without a reflector, the new owner's announcement is the only evidence of a failover. `yieldFloatingMAC` therefore ignores only unicast ARP replies and neighbor advertisements, which a switch builds from a record of any age.
A switch sends a multicast announcement only when a record arrives, so that counts as a delayed frame of the owner.

**Cost:** such an announcement supersedes a MAC that has moved again meanwhile, until its guest sends a frame or answers a probe, as in 0e3c786.

Tests: the script, `TestAnnouncementSupersedesFurtherMACUntilItsGuestAnswers`.
