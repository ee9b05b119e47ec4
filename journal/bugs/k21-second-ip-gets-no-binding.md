# K21: a guest's second IP gets no binding

Promise: H16. Found by a run of `TestSwitchesAnswerForEveryIPOfHost`, once in 65.

## Fix

An address holds one IPv4 address, and `snoopARP` took an IP for a further one only if the table had another already. Two IPs that a new guest used before its first route returned competed for the address, and the loser was forgotten until its next ARP frame.

The switch now probes the losing IP for a binding wherever it loses: in a learning task, behind a route in flight, at the acknowledgement, or when a later record replaces it.

Cost: a VM whose IP has changed is probed at the old one for 5 s.

Test: `TestSecondIPOfNewGuestIsLearned`, which fails for the guests whose frames are a few milliseconds apart.
