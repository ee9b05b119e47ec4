# A silent guest that misses its first probes is not learned

Found by an independent tester (a model).

- **Promise:** H14. docs/hosts.md says that with `--ip` "a silent guest is learned", and that the announcement is resent until it is durable. Its table of states says that a guest that has sent nothing stays `pending`.
- **Trigger:** No fault. An unmanaged guest without IPv6 is attached with `--ip`, and configures that address 6 s later. It is the only VM of its tenant segment in its rack.
- **Expected:** It is learned once it answers probes.
- **Got:** 15 s later it is still `pending`, and answers 0 of 30 pings, because no broadcast reaches its rack.
- **Other triggers,** with one run each:
  - A guest with `--ip` is stopped for 25 s, with an `address_timeout` of 5 s. After it has resumed, it stays `pending` and answers 0 of 40 pings.
  - A guest is stopped from before `vm migrate` until 6 s after it. Its address is still in the old rack 30 s after it has resumed (B3).
- **Runs:** 3 of 3 fail. `--control`, which configures the address before the attach, passes.
- **Cause:** `sendUnmanagedRound` (internal/rack/announce.go) ends the announcement after five rounds if `seenAt` is zero, or after `maxUnansweredProbes`. Nothing probes the guest afterwards.
- **0e3c786:** fails too.

Tests: `test/bugs/lifecycle/late_boot_with_ip_is_never_learned.py`.

## Fix

The rack keeps the obligation when it suspends an announcement (internal/rack/unseen.go). Once a second it probes the guest at each IP that the attach, the guest or a switch's probe has given.
The answer starts the announcement again. The probes stay in the rack, so they claim nothing for a guest that turns up elsewhere.

Cost: two or three frames per second and IP on the port of a pending guest that sends nothing. `TestUnseenGuestIsProbedUntilItAnswers` fails without the fix.
