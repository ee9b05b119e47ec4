# Two false alarms of the checker after restarts with old disks

Found by random simulation. Open: the product is right in both, and the checker is unchanged.

| scenario in `journal/open` | `dense` seed | counter | evidence |
|---|---|---|---|
| `discard-taken-for-isolated-withdrawal`, `-deletion` | 7000197, 7100056 | `isolated_advertisements` | The removal that counts as the route's arrival is a reflector's discard at a floor. It logs `catching up again` at that instant, 9 s and 13 s after the route, whose switch was killed meanwhile |
| `mesh-copy-taken-for-old-disk` | 501155 | `lost_addresses` | The simulator's old disk precedes the first idle commit, and has 10 of 72 addresses. The reflector gets the others from the mesh before it serves, which counts as a load from that disk |
