# Switches answer with a dead rack's MAC for a moved IP until the address times out

- **Promise:** H17. K22 and docs/hosts.md admit only a first stale answer.
- **Trigger:** Kill the rack process of a virtual IP's owner. A guest in another rack adds the IP without a gratuitous ARP. A third guest requests it each second.
- **Expected:** The new owner's MAC from the second request.
- **Got:** Only the dead MAC, for 325 requests (about 325 s) with the default `address_timeout`. With `address_timeout: 5s`, for 6.
- **Runs:** 3 of 3, and one long run.
- **Control:** Only the owner's TAP device is deleted. Passes 3 of 3.
- **Cause:** `AnswerRequest` (internal/edge/learning/resolve.go:39-50) answers although the owner's rack has no next hop. `requestVerification` (verify.go:31-35) needs a working link to that rack, so no switch reaches `searchOwner`.
- **Suggested fix:** Flood the request if the owner's rack has no usable attachment.
- **Other places:** Neighbor solicitations share the code (not run). `ReceiveVerificationRequest` also ignores a link that is down. With announced_ips_past_task_limit_stay_stale, announced IPs are affected too: 60 of 200 stayed stale in three rounds (one run).

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/dead_rack_keeps_moved_ip.py` shows it.

An answer is safe only because a verification follows it. So `requestVerification` now reports whether one can, and the request is flooded otherwise:
the owner's rack has no next hop that a reflector hears, this switch has no reflector from which a withdrawal could arrive, or the 100 verifications per second are used up.
ARP and neighbor solicitations share the code. The last condition [was removed](arp-burst-for-known-ips-is-dropped.md). A third-party rack needs a next hop.

**Cost:** in those cases requests count against `broadcast_rate`, and a paused guest gets no answer on its behalf.

**Tests:** `edge.TestOwnerThatCannotBeVerifiedIsNotAnswered` (IPv4 and IPv6) and `sim.TestIPsResolveWithoutReflectors`.
