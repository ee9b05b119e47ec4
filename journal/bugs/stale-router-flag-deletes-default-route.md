# A switch answers for an IPv6 router without the Router flag, and a client deletes its default route

- **Promise:** H16.
- **Trigger:** A guest enables IPv6 forwarding after its link-local address was learned. It sends a router advertisement without the optional link-layer address. A client in another rack uses the route.
- **Expected:** The neighbor advertisement has the Router flag, as the guest's own would.
- **Got:** 10 of 10 answers lack it (20 of 20 in a longer run), and Linux deletes the default route. With the link-layer option the flag is equally wrong, but the route stays. By reading, this lasts until the next refresh, up to 75 s.
- **Runs:** 3 of 3.
- **Control:** Forwarding is enabled before the attach. Passes 3 of 3.
- **Cause:** Each answer starts a verification probe, but `receiveBindingReply` (internal/edge/learning/prober.go:299) ends a `bindingVerify` task without comparing `IsRouter`. `snoopIPv6` (snoop.go) ignores router advertisements.
- **Suggested fix:** Confirm the binding on a router advertisement from a source without the flag, and advertise a verification reply whose flag differs. The script needs the first change.
- **Other places:** By reading: a guest that disables forwarding, and the flag that the gateway exports.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/stale_router_flag_deletes_default_route.py` shows it.

A router advertisement from a source whose binding lacks the flag starts a confirmation. The reply to a verification is now compared with the binding, so a guest that disables
forwarding, or makes the address anycast, is corrected by the first request. Each switch announces a changed flag to its racks.

**Remains:** a solicitation between a guest's first router advertisement and the arrival of the new binding, about one probe and one replication later, gets the old flag. A client sends one only if the advertisement had
no link-layer address, and has its route again at the next advertisement. Flooding every solicitation for the link-local address of a host would close this, but weakens H16.

**Tests:** `edge.TestVerificationReplyUpdatesBinding` and `edge.TestChangedBindingOfOneMACIsAnnounced`.
