# Two levels of reflectors, rejected

## Problem

At 0.3 the reference fabric in 48 sites, with 96 reflectors in a full mesh, did not start on 32 cores. The usual remedy in BGP is a hierarchy: each region has a few border
reflectors, which form the upper mesh. `ablations/two-level-mesh.patch` is that prototype, against d932909. `EVPN_REGION_RULES` turns on its repairs one by one.

## What the hierarchy broke

| the code assumes | on the two-level graph | rule |
|---|---|---|
| link state comes from peers | records of other reflectors are dropped: final mismatches without a fault | `link-state` |
| collection waits for "every reflector", which means its peers | both sides of a region's partition collect, and deleted addresses return and stay, in 4 of 4 timing streams | `whole-component` |
| copies from switches are needed only if a peer is absent | late moves in 2 of 6 streams | the same |
| the farthest round trip is that to a peer | switches assume 2 ms for a tunnel of 150 ms, and next hops flap without a fault | `round-trip` |
| a relayed Adjacency is a spare, limited to 40 a second | while 30 switches flap, a dead switch stays in use for 2 s; 291 ms with the rule | `prompt-adjacency` |
| a lost table waits for its peers | a cut-off region with empty disks serves 160 of 271 addresses after 3.7 s | not repaired |
| the clock's lag is measured against peers | 17 `stale_overrides` in 1 of 2 real runs at 150 ms; not traced | `clock-lag`, unproven |

Three failed borders made 111 of 120 moves late, against none in the full mesh. Of 700 dense seeds with 6 sites, the full mesh had 0 wrong and 60 late, two levels 1 and 103, and with `whole-component` 0 and 96.

## Measurements

One run each on 12 cores: 48 sites, 192 switches, 400 moves/s, 20 ms between regions.

| graph | cold start, s | reflector cores | move p50 / p99, ms | withdrawal max, ms |
|---|---|---|---|---|
| full mesh of 96 | 102 | 8.0, saturated | 472 / 874 | 966 |
| two levels | 19 | 6.1 | 41 / 97 | 79 |
| two levels, a full mesh in each region | 25 | 7.4 | 147 / 334 | 230 |
| full mesh of 48, one reflector per site | 15 | 5.0 | 21 / 76 | 40 |

At 150 ms, with wide faults and 1,600 changes a second, neither the mesh of 48 nor two levels with all rules had a violation: move p99 508 and 349 ms.

## Decision

The full mesh stays. One reflector per site was cheaper than the hierarchy and needs no new rule. `mesh-cost.md` has what made the mesh itself cheaper.
