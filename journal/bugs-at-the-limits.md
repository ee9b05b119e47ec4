# Bugs at the limits: what was tried, and what is left

## Random faults on saturated real processes

`evpn lab chaos` ran about 80 times on 5 cores, with 96 or 160 switches, 120,000 or 200,000 addresses and 300 to 4,000 moves/s. The runs varied the import policy, the lookup threshold, networks, regions, TLS and prepared moves.
About half missed deadlines, as a saturated host does. The wrong answers were:

| run | counter | cause |
|---|---|---|
| a scripted restart of 16 reflectors from old disks | `stale_overrides` | [a dropped record returns older](bugs/dropped-record-returns-older.md); fixed |
| 7201 | `isolated_drops` | [a recovering reflector stops routing](bugs/recovering-reflector-stops-routing-on-demand.md); fixed |
| 7215 | `lost_addresses` | a [false alarm](narrower-exemptions.md#two-false-alarms) |
| 7221 | `lost_addresses` | both reflectors had lost their disks, and answered before the racks. It preceded [the end marker](end-marker.md), and was not run again |
| 7105 | `final_mismatches`, `wrong_owners` | 16 restarted reflectors on saturated cores served only after 33 s, past the end of the run. The examples that were read are lateness |

Two leads of [the speed work](end-of-the-speed-work.md#leads) **did not reproduce, and stay untraced.** Six restarts of a site of 80 switches had no mismatch.
A cold start of 48 reflectors on 3 cores kept making progress for the 170 s that it was watched, with at most 202 MB per reflector.

## Combinations in the simulator

No campaign had combined `--routing --ip-reuse` with the other focuses, or partial tables with dense faults.

| seeds | wrong answers |
|---|---|
| 1,500 each of ten focuses, and 60 of `large`, with both flags | [one of `timers`](bugs/binding-before-address-announces-stale-owner.md), fixed; [10 of `saturation`](bugs/delayed-announcement-of-former-owner.md), open |
| 5,900 of `dense`, `saturation`, `recovery` and `aging`, with thresholds of 1 to 16 | 992100263, [of a known kind](remaining-wrong-answers.md). With `on_demand`, 8% of the dense seeds miss a deadline, and 2% with `local` |
| 10,000 of `on_demand` with both flags, from 470300000, at e7741d91 | none; 108 miss a deadline, most of them a failover |

## Full size, at 2e4157a7

One run each on 32 nearly quiet cores. [The comparison with 0.4](../docs/performance.md#the-reference-fabric) ran on another machine.

| run | start, s | violations | move p50 / p99, ms | cores |
|---|---|---|---|---|
| `bilvane`, seed 954003 | 48 | 0 | 56 / 84 | 18.7 |
| `bilvane-cross-network`, seed 954004 | 76 | 0 | 63 / 169 | 23.3 |
| 48 reflectors in six regions, and three bursts of 1,000 network calls, which took 1.9 to 2.0 s each | | 0 | 77 / 125 | 5.1 |

In the comparison, seed 954003 had 132 late moves and 872 false detections with 105 s of steal time. 0.4 had no violation with 258 s. That is not traced, and **0.5 may have less margin:** it takes about 8% more CPU time per run.

## Not attempted

The capacity of 10,000 moves/s, the tenant's burst and the slower cold start are [as they were](end-of-the-speed-work.md#goals-that-are-not-met).
A more precise filter of IPs would save about 5% of the cold start's last phase, by the profile, for 0.3 MB per switch.

The model of the reflector's store now has stalls. 10,000 seeds from 7400000 pass.
