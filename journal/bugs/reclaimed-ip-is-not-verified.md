# An IP was not verified for 5 s after its owner had claimed it

Found by an independent tester (a model). 0e3c786 has it too. **Promise:** H17.

**Shown:** two guests have one IP for a moment, and one reclaims it. That one then removes it. Requests within 5 s got its MAC, and no correction followed, so the requester's cache stayed wrong.

**Cause:** a switch had one task per IP and MAC, and `startVerification` let any claim stand in for the verification. But a finished reclaim stays for 5 s without probing, and an unanswered claim withdraws nothing.
So an IP that was announced and removed before the first probe was affected too.

## Fix

An IP has one claim and one check, and a reply finds its task by the nonce. Replacing the finished reclaim was rejected: it is what stops two MACs with one IP from taking turns, and steady requests would remove it each time.

**Cost:** a second task and its probes for an IP that is requested during its claim.

**Tests:** `test/bugs/forwarding/reclaimed_ip_is_not_verified.py` and `edge.TestClaimDoesNotPreventVerification`.
