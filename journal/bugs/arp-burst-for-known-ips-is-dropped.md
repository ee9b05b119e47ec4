# A burst of requests for known IPs was dropped at the broadcast limit

Found by an independent tester (a model). A regression of [the rule to answer only what is verified](dead-rack-keeps-moved-ip.md). **Promise:** H16.

**Shown:** a guest resolves 600 known IPs at once, with `broadcast_rate: 100`. It got 201 answers, and 600 at 0e3c786.

**Cause:** an ingress verified 100 answers per second and tenant segment. It flooded the other requests, which spent `broadcast_rate` and were then dropped.

## Fix

Every answer is verified, and the ingress has no limit on that. A verification costs it one unicast frame, which the guest could send itself.
The owner's switch bounds the rest: the requests for one IP share one task, the tenant segments share the probes of a scan, and a silent owner causes one broadcast probe per 50 ms, within `broadcast_rate`.

Two alternatives were rejected without being built. An unverified answer past the limit brings back lasting wrong answers.
A queue of verifications at 100 per second delays the correction after a burst of 3,000 by 30 s.

**Cost:** one tunneled frame per answered request, also beyond 100 per second. Requests for many IPs that no longer answer spend `broadcast_rate` at the owners' switches.
A burst for 4,410 IPs caused one probe each and no withdrawal. A new claim of that tenant segment waits behind such probes, of which a switch sends 6,400 per second.

**Tests:** `test/bugs/forwarding/arp_burst_for_known_ips_is_dropped.py`, `edge.TestRequestsForSilentOwnerShareItsProbes` and `edge.TestEachRequestOfBurstIsAnsweredAndVerified`.
The last replaces `TestRequestPastVerificationRateIsFlooded`, which accepted a flooded request too.
