# One guest's oversize frames use up the ICMP errors of every other tenant in its rack process

**Promise:** H19 (an oversize packet is answered by ICMP, and TCP continues; the limit is per sender), S14.

**Trigger:** a guest of VNI 100 sends oversize frames from the 512 VRRP MACs that every port may use, about 75 per second each. Two guests of VNI 200 have raised their MTU to 1500, and use TCP.

**Expected:** the TCP sender gets Fragmentation Needed, and the transfer completes.

**Got:** only 7 to 9 of 40 oversize packets of VNI 200, at 10 per second, get an error. TCP stalls at random: 2 of 9 transfers delivered nothing in 2 s. In two earlier runs, nothing arrived for 10 s.

**Runs:** 3 of 3. **Control** (no flood): 40 of 40 errors, and every transfer completes.

**Cause:** internal/link/mtu/mtu.go:58 hashes all senders of all tenant segments into 64 token buckets. 512 MACs cover all of them. Without VRRP MACs, one sender still starves 1 in 64 others.

**Fix:** keep the bucket in the rack's `attachedPort`, and on a switch per tenant segment.

**Same mistake:** the switch's `Forwarder.oversize`, and `nextLogAt`, which also suppresses the other tenant's log record.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/oversize-flood-starves-other-tenant.py` shows it.

In a rack, each port has its own limit of errors and log lines, whichever MAC it sends from. A switch has 64 limits per tenant segment, which it frees after a minute without use.

**Cost:** 1 KB per tenant segment with oversize frames. The script shows the fix.
