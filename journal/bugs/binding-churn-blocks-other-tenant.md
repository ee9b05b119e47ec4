# One guest's IP churn fills its rack's binding limit, and another tenant gets wrong ARP answers

**Promise:** S14, H17; S15 (the limit's "excess is only counted").

**Trigger:** one guest of VNI 100 keeps announcing IPv6 addresses from its VRRP MACs, and releases each by answering a probe without the Override flag. It stays within every limit of its switches. Then, in the same rack, an IP of VNI 200 moves to another MAC, with a gratuitous ARP. The script sets both `addresses_per_rack` to 1/64 of their defaults.

**Expected:** requests get the new owner's MAC, or are flooded.

**Got:** after 18 s of churn, the reflector refuses every new binding of the rack. All 10 ARP requests, 2 to 12 s after the move, get only the former owner's MAC. The new owner gets none of 384 packets.

**Runs:** 4 of 4. **Control** (no churn): right answers, no loss.

**Cause:** internal/reflector/bindings.go:32 and :41 count bindings per rack, tombstones included, with no share per tenant segment. The switch limits only live bindings per MAC (internal/edge/learning/prober.go:297). The refusal also drops the tombstone of `withdrawIP`, so switches keep answering from `Address.IP` instead of flooding. Tombstones stay for 10 minutes.

**Fix:** bound bindings and their tombstones per tenant segment on the switch. Always admit a binding or tombstone for an IP that a live address has.

**Default limits:** not shown. One run reached 604,160 of 1,048,576 IPs in 551 s, and passed.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/binding-churn-blocks-other-tenant.py` shows it.

A reflector counts bindings per rack and tenant segment. Each tenant segment may have as many as remain free of twice `addresses_per_rack`: one alone gets the limit, as before, and the next half of that.
The tombstone of an IP that is in a live address has three times that share, so a tenant segment at its own limit still ends its stale answers.
A switch sends that tombstone when its binding does not come back. The IP then has a record, and the binding is admitted as its replacement.

**Cost:** a rack can have twice as many bindings as before.

**Tests:** `reflector.TestTenantSegmentsShareBindingLimit` and `edge.TestRefusedBindingEndsAnswersForFormerOwner`.
