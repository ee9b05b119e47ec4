# A gateway exports the IP of a resumed guest late

Found by an independent tester (a model). `test/bugs/gateway/stopped_guest_loses_exported_ip.py` shows it. 0e3c786 does not have it.

**Trigger:** a guest is stopped for 10 s while a host behind FRR sends to it.

**Got:** FRR lacks its MAC/IP route for about 12 s after it resumes. The MAC route stays, and no datagram was lost.

**Cause:** `verifyDestination` lets a third party's packet [stand in for a request](neighbor-suppression-keeps-former-owner.md), but did so only to withdraw an IP.
A request for a withdrawn IP is flooded, and the reply binds it again. A packet for one did nothing, so the IP waited for the guest's next ARP packet.

**Fix:** such a packet causes a unicast probe of the tombstone's MAC, whose answer starts the usual confirmation. It starts no claim itself: that would replace the task that times a removed IP out.
The script failed 6 of 6 runs, and now passes 6 of 6. `TestThirdPartyPacketsRestoreWithdrawnIP` fails without the fix.

**Cost:** one more map lookup per VXLAN frame, and one probe per switch every 800 ms for a withdrawn IP that still gets packets.
Without packets the IP stays withdrawn until a request for it, which is flooded.
