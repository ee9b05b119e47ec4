# What the speed work has reached, and what it has not

## Single runs of the last build

cca3dfc2 on one quiet VM of 32 cores, with at most 3 s of steal time, by `scripts/measure-scenario`. **Each is one run without a partner of 0.4,** and on another machine than [the comparisons](figures-of-the-speed-work.md).
Most of those had the lab's switches at `nice 10` and the expensive record log, which [both did harm](order-under-overload.md#the-regression-at-full-size).

| scenario | seed | start, s | violations | false detections | move p50 / p99, ms | other figures |
|---|---|---|---|---|---|---|
| `reflector-outages` | 953102 | 34 | 0 | 2 | 58 / 276 | recoveries of 0.7, 2.5 and 3.5 s |
| `site-outages` | 953103 | 32 | 0 | 0 | 77 / 309 | the restarted site forwards after 2.09 s |
| `forty-eight-sites` | 953104 | 60 | 0 | 17 | 65 / 220 | |
| `bilvane` with TLS | 953105 | 33 | 0 | 4 | 60 / 149 | a restarted switch forwards after 0.54 s |
| `tenant-burst` | 953106 | 48 | 59,720 late moves | 593 | 148 / 817 | the creations' p99 is 15.6 s, and the slowest move 3.5 s |
| `capacity` | 953101 | 32 | 375,734 late moves, 16 other deadlines, 120 final mismatches | 3,848 | 607 / 23,875 | see below |

`capacity` had no late move in its first 22 s. The empty reflector then saturated the machine, and had not served at the end. The log's 2.3 cores are most of the margin that a recovery needs.

## Goals that are not met

| goal | state |
|---|---|
| 10,000 moves/s through the faults; only late moves in an overload | missed, as above, and by far more on a slower machine. `scenarios/overload.yaml` has no report of the last build |
| no violation in three runs of the wide faults | one run each has none. On slower machines `site-outages` had 483, 2 and 0 at 5ed64b2a, where 0.4 had 3, 0 and 9, and `reflector-outages` over 500 late moves at a234c902 |
| a restarted site forwards within 2 s | 2.09 s here, and 2.9 to 4.2 s in the comparison |
| the reference fabric is no slower than 0.3, on no more cores | not compared. Against 0.4 its moves are equal, and its start took 53 to 62 s instead of 45 to 61 |
| a routed switch takes 75 MB | 81 MB |
| no step of over 20 ms | [four of seven limits](longest-steps.md#results); the others reach 23 ms |
| no other tenant's move is late in a burst | some are |
| the target | [met in one run on fast machines](target-after-less-work.md), and missed on slower ones |

## Regressions that remain

- A recovery waits for a reflector that is briefly cut off ([campaigns](campaigns-after-speed.md)).
- A switch whose log's disk stalls does not exit on a signal.
- The cold start is slower than in 0.4, mostly by `NoteRouteIP` on every repaired record ([a site's restart](restart-of-a-site.md)).

## Leads

- `forwarding/claimant_takes_ip_of_ips` has [failed once](bugs/declared-ip-stays-with-former-owner.md).
- `networks/restore_undoes_later_changes` [fails intermittently](bugs/restored-address-outlasts-recovery.md), perhaps more often than before.
- One saturated, scaled run with repeated restarts of a site had 1,388 `final_mismatches`: a restarted switch had not joined a tenant segment. Its history was not kept.
- One of three runs of `forty-eight-sites` at ca18f48e never started, and grew by 112 GB.
- The switch's record log caused several regressions that testers (models) or campaigns found. It deserves another tester, at high rates and with a power loss during a rewrite.
- No tester has confirmed that a `RelayOffer` was sent in its runs. The explorer, 800 seeds with every replay offered, and the runs on many machines did use it.
