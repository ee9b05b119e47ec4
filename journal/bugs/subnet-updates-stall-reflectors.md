# Concurrent updates of subnets stall the reflectors

Found by a tester (a model). In 0.4 the stall is 2 to 6 s, so this is a remainder of an earlier fix.

A network has 1,024 subnets of 8 gateways. 512 callers replace the DNS server of each. Both reflectors stall for about 0.9 s, repeatedly, and their sessions are suspended, which concerns every tenant.
64 callers gave stalls of 100 to 190 ms and 42 suspensions. With networks of 16 subnets the longest stall is 6 ms. Adding the subnets stalls nothing.

**Cause.** By the code, `Table.AddConsequences` calls `FindSubnet` for a replaced subnet, and that sorts all gateways of the network again after each merge of the trial. `networkVote.Plan` does so for up to 256 calls in one step.

**Fix.** 90007c19 plans a change without the sort. In 7 runs on two cores no session was then suspended, and `/healthz` took up to 252 ms.
In two further runs it took 465 and 757 ms, which is not traced, and may include the wait behind the other callers. So the tester's script is not kept.

Each call is also answered with its whole network, which the loop described again for each of a round's 256 calls. They now share one description. Six alternating runs on two cores, with the longest `/healthz` in ms:

| before | 155, 157, 96, 171, 170, 113 |
|---|---|
| after | 75, 90, 103, 119, 111, 204 |

The rest is probably the encoding of 1,024 responses, which is off the loop but on the same cores.

**Tests:** those of `internal/core/vrf/overlaps_test.go`, and `vrf.TestDescriptionIsSharedUntilTheNextChange`.
