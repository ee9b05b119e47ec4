# Import on demand

## Problem

At 10 million addresses the median switch would hold 6 million. [Lookups](answer-first.md) make it possible to hold only what a switch uses.

## Comparison with whole tables

| | whole tables | on demand | method |
|---|---|---|---|
| memory of a switch | 76 MB | 40 MB | [two tenant segments of 500,000](../docs/large-segments.md#measured); 30,000 addresses are the switch's own |
| memory of a reflector | 171 MB | 272 MB | the same runs: the index by rack and a filter per session |
| move p99 | 138 to 274 ms | 21 to 27 ms | the same runs; the difference is the fills |
| first frame to a destination | no wait | one round trip to a reflector | not timed alone. 2,974 of 2,974 background packets arrived |
| deliveries per move | every importer | the switches of both racks, and those that have used the address | by construction; not counted |
| seeds with a missed deadline | 5 of 2,000 | 11 of 2,000 | `evpn lab sim --focus fills` or `on_demand`, `--seed 10000`; no wrong answer |
| seeds in which a flow waits for a reflector | 0 of 300 | 19 of 300 | the same focuses from seed 1, before the checker had the rule for it |

The last row is why it is off by default. The usual case is no idle destination at all: a flow fails over to a sibling that has never seen it, while the reflectors are away.
Sharing resolved keys between siblings would close most of that, and is not built.

## Decisions

- **A table that grows past the threshold becomes partial.** In a cold start every tenant segment is joined while it is small. The switch drops the inherited records once all its reflectors have them.
  At first only a reflector's answer converted a table, and one seed never converged, because that reflector had fewer records than the switch.
- **The reflector filters the stream** by hashes of keys. Fan-out was 11 to 15% of a reflector with 375 sessions, which bounds the gain. A rack's first address always passes, for the hosting racks.
  In the profile of a run on many machines, one filter lookup per change and session took 26% of a reflector. A count of the filters per key now answers most changes with one lookup. The gain is not measured.
- **A loading reflector defers its comparisons with these switches.** Each costs a lookup per key, and the offers after the load repeat it. Joins are answered as before.
- **Hosting racks are kept per reflector.** Dropping the inherited records once lost a rack that an offer had confirmed, and no list of racks had named yet.
- **No eviction.** A key stays until the switch leaves. Evicting needs the proof that leaving needs, per key.
- **A declared announcement needs no lookup of its IP.** With one, each VM of a cold start cost three.
- **A cut-off switch routes by the records that it holds,** although their IPs are unresolved. Otherwise 79 of about 370 routed seeds had `isolated_drops`; now 3 of 100 do. In those the sender has moved in during the outage. Without its record the switch cannot tell it from a later tenant of the VNI, and isolation comes first.

## Found by tests as a user

`locate` called an unresolved key a disagreement, a routed trace called it a drop, and the answer to a migration's query had no sequence number. Each read the table without a lookup.
