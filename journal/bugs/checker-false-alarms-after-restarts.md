# Three false alarms of the checker after dense faults

Found by random simulation. The product is right in each. The checker [now observes](../observed-routes.md) what it inferred.

| scenario in `journal/open` | `dense` seed | counter | evidence |
|---|---|---|---|
| `discard-taken-for-isolated-withdrawal`, `-deletion` | 7000197, 7100056 | `isolated_advertisements` | The removal that counts as the route's arrival is a reflector's discard at a floor. It logs `catching up again` at that instant, 9 s and 13 s after the route, whose switch was killed meanwhile |
| `unlogged-deletion-before-isolation-is-detected` (K67) | 730000289 | `isolated_advertisements` | In timing stream 0 the route leaves before the detection, and a reflector logs it 221 ms after the start of the isolation, which item 2 excuses. The alarm is at its relay to another reflector, when the mesh heals 2.1 s later |
| `mesh-copy-taken-for-old-disk` | 501155 | `lost_addresses` | The simulator's old disk precedes the first idle commit, and has 10 of 72 addresses. The reflector gets the others from the mesh before it serves, which counts as a load from that disk |
