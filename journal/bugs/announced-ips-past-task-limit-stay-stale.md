# Announcements after a MAC's first 128 do not end the answers for the former owner

- **Promise:** H16 ("more work by flooding"), H17. Related to K22, but the new owner announces, and no binding is lost in transit.
- **Trigger:** A guest sends five rounds of gratuitous ARP for 200 IPs. The last 20 have just moved from another guest.
- **Expected:** Requests for those are flooded, or answered with the new owner.
- **Got:** 6 s later, 20 of 20 are answered with only the former owner. Verification corrects later requests, unless the former owner's rack is dead (dead_rack_keeps_moved_ip).
- **Runs:** 4 of 4.
- **Control:** Only the 20 IPs are announced. Passes 3 of 3.
- **Cause:** `startBindingTask` (internal/edge/learning/prober.go:104) refuses a MAC's 129th task. The tombstone for an IP past the limit (prober.go:302) needs a task, so the old binding stays.
- **Suggested fix:** If a refused claim contradicts a live binding, request verification of that binding's owner. Do not start tasks for unbound IPs of a MAC that is full.
- **Other places:** By reading: the `AdmitLearning` refusal (prober.go:124) and `maxBindingTasks`.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/announced_ips_past_task_limit_stay_stale.py` shows it.

A claim that gets no task withdraws the other owner of its IP at once, so requests are flooded. That owner's switches probe it, and bind the IP again if it answers. The claim has been charged to `learning_rate`, which bounds these tombstones.
A claim that `learning_rate` refuses starts a verification of the owner instead. The limit per MAC now applies only to claims, so that they cannot block the MAC's verifications or aging.

**Remains:** past both rates, only the first request corrects the record, as after a silent move.

**Tests:** the script, and `edge.TestClaimWithoutProbeVerifiesTheOwner`.
