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

## Status

Found by an independent tester (a model). `test/bugs/reports/stale_router_flag_deletes_default_route.py` shows it. Open.
