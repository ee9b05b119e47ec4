# Fabric time across restarts

## Problem

Two kinds of `stale_overrides` of unmanaged VMs came from clocks.

- A site that restarted wholly beyond a partition, with wall clocks 10 minutes off, failed in 21 of 21 seeds for each sign. Earlier notes called that a limit,
  because no node of the side has the old time. That overlooked the racks, which are not restarted.
- Seed 700215 no longer failed (0 of 151 seeds of its scenario), so I wrote a generator for its situation: `clock-faults` races unmanaged VMs while
  routers restart under one-way delays. It failed in 30 of 1,346 seeds, about 2%, where the default distribution had shown one seed.

I printed each node's clock error beside the true time for nine of those seeds.

| cause | error seen |
|---|---|
| A starting reflector stepped back to the lower bound of a distant switch, served, and reported no lag | 16 to 53 ms behind |
| It took a restarted switch's uncertain clock as exact | 40 ms behind |
| It kept its wall clock, because that was within wide bounds | 16 ms ahead |
| It took a midpoint over its own outbound delay, which it had measured at another time or never | 15 to 235 ms ahead |

## Each change

Other changes landed between the rows.

| change | result |
|---|---|
| Racks hold the time, and it replaces the wall clock | the two site scenarios: 0 of 101 each. `recovery` 16021027: 17 of 41 before, 0 of 101 after |
| No midpoint from a sample that predates a fall of the host's own delay | `starting-clock-on-slow-path.yaml`: 23 of 41 before, 0 of 61 after |
| Replies carry bounds, held times count as lower bounds, and the rest of the interval is lag (built together) | `clock-faults`: 4 of 1,400 |
| The own delay is measured while the remote samples are taken, and no midpoint is taken within a site | 0 of 2,500; then 3 of 1,500 other seeds |
| The start lag lasts until a path to another site is steady, and a provisional peer's bounds are 100 ms wider | 1 of 3,000, but 10 seeds with `late_moves` |
| A large start lag is sampled every 40 ms and its fall is announced. Held times up to 150 ms above the median count | 0 of 1,276 of those seeds, and no `late_moves`; then 2 of 1,500 other seeds |
| A midpoint needs a sample that was sent after the first measurement of the own delay | those two scenarios: 9 of 122 before, 0 after. `clock-faults`: 0 of 3,000 |

## Options

| option | verdict |
|---|---|
| Store the offset to the host's monotonic clock | Not built. It does not survive a reboot or an empty disk, and switches have no disk |
| Translate one side's numbers at the heal | Not built. Records would have to name their clock |
| Probe every provisional claim again at the heal | Not built. A side that is behind would also have to defer the other side's claims |
| The latest of all held times | Rejected. One rack could then set the time of the fabric |
| Racks hold the time | Chosen. It costs one datagram per link every 20 s |

## Wrong guesses

- The plain median of the held times failed when most of a reflector's switches were in another site: it was behind by the delay from there.
- An honest start lag was right but slow. Switches sample every 2 s, so they kept waiting 150 ms per claim after the fault had ended.
- Waiting for the next periodic local sample left a cold start unaligned for seconds. The reflector now asks at once.

## Open

- If a peer's outbound delay is constant from the start of the session, its midpoint is biased and no sample shows it. With held times that matters only if a
  reflector's own switches and racks are delayed or absent too.
- A VM that leaves and returns within a switch's wait for its clock can be numbered for a moment at which it was away (`clock-faults` 10306380, with a wait of 63 ms).
  That seed passes now, without a fix for it.
- If the racks restart with their site, the limit is as before.
