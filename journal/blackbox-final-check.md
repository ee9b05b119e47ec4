# The black-box test after the last fixes of 0.4

A model that wrote none of the product repeated [`test/blackbox`](../test/blackbox/README.md), and changed none of its checks. Runs had 8 cores of their own, one run at a time, on a host with other work.
No run was repeated on one build. `L` is `--routing --lookups --watch`, and `O` is `--duration 40s --overload 8s --faults reflector,switch,link,rack-process,site-partition`.

## Runs at 10c68de0

| seed | flags | least idle cores | violations |
|---|---|---|---|
| 9510 | `--duration 45s --move-rate 20 --static-count 200 --faults long-pause --max-overlap 2` | 3.0 | none |
| 9511 | `L --duration 50s --move-rate 50 --static-count 1000 --faults rack-process,rack-and-switches,all-nodes` | 2.8 | none |
| 9514 | `L --move-rate 50 --static-count 1000 --faults history-loss,reflector,brief-heal,random-partition,switch,switch-sessions` | 2.0 | none |
| 9530 | `L` | 1.9 | **10 `final_mismatches`, 1 `packet_losses`** |
| 9531 | `L --sealing` | 1.7 | **1 `migrant_duplicates`** |
| 9523 | `L O` | 1.1 | none; 1,518 deadlines waived. Tables lagged by up to 2.9 s |
| 9630 | `L O` | 1.1 | **1 `packet_losses`**; 628 deadlines waived. Tables lagged by up to 6.7 s |
| 9620 to 9629 | the defaults | 1.2 to 2.2 | none |
| 1 | `--self-test` | 2.4 | none, and each of the 29 corruptions added one |

The first three had shown [findings 1 to 4](blackbox-new-features.md#findings). 9523 [had not recovered in time](blackbox-new-features.md#an-overload-that-outlasts-its-cause) on 4 cores, and does on 8.
A seed fixes the faults, not the timing, so one clean run is weak evidence for a fix.

### Per promise

The IDs are those of [the list](promise-list.md) and [its extension](blackbox-new-features.md#promises). The figures are of the 17 runs, without the self-test.

| promise | input | result |
|---|---|---|
| B1: no loop, no duplicate in a rack | 2.9 million frames, 173,439 of them broadcasts | held |
| B2, B10: failover in 500 ms | 86 timed withdrawals | held: at most 279 ms. Outside overload, no flow with a path paused for over 247 ms |
| B3, N4: moves in 1 s, in order | 275,979 changes, 137,472 table reads | held: at most 571 ms outside overload |
| B4: durability | 629 kills, 814 addresses that no rack announces again | held. 104,144 reads were exempt after the loss of every copy, nearly all in 9621 |
| B5: isolation | 2,116 reads and 30,762 frames of cut-off switches | held |
| C32, N2: convergence | every final table | held |
| C4: the elected forwarder | the final broadcasts | missed for 6 ms in 9530 |
| H8, N10: prepared migrations | 4,300 migrations; 43,734 frames and 21,293 packets without a fault | held, but for the ARP replies |
| H18: a guest reads a broadcast once | the same migrations | **violated once**, in 9531 |
| H10 to H13: states and deletions | 36,501 state reads | held |
| N1: overload | 35,666 changes | held: no wrong answer. Moves took up to 5.3 s, and a flow paused for 1.7 s |
| N3, N5, N6: lookups | 72,114 queries, 5,121 answered ARP requests | no wrong answer; 2 requests had no reply |
| S1, N7 to N9: tenants and routing | 144,769 routed packets | held |
| N11, N12: port policy | 28,525 forged packets | none delivered |
| N13, N14: sealing | 3.0 million packets, 116,457 replays, in one run | held |
| N15, N16: `watch` | 576,682 lines | held |

## Runs at 740a01f6

This build gives a rack process 1,024 slots instead of 4,096, and replays the log to a returning on-demand switch. Only the two overload seeds were repeated on it.

| seed | flags | least idle cores | violations |
|---|---|---|---|
| 9523, 9630 | `L O` | 1.1, 1.0 | none |
| 9631 | the defaults | 0.9 | **42 `late_moves`** |
| 9632 to 9637 | the defaults | 0.4 to 1.8 | none |

Under overload it was slower, and still converged. These are single runs that did not alternate, so they do not show the cause.

| seeds 9523 and 9630 | 10c68de0 | 740a01f6 |
|---|---|---|
| changes in the burst | 18,394 and 17,272 | 19,915 and 18,941 |
| waived `late_moves` | 1,102 and 396 | 6,796 and 16,540 |
| slowest move, s | 4.4 and 5.3 | 7.8 and 11.7 |
| longest pause of a flow, s | 1.7 and 0.6 | 5.6 and 4.5 |
| highest load average of the host | 39 and 46 | 71 and 87 |

## Violations

### A broadcast twice after a restart of every node

A wrong answer, and open. In 9531 every node restarted between 20.8 and 23.0 s, the rack processes included. A broadcast was sent at 23.211 s, and a guest in rack 18 read it 1.5 ms later.
That guest resumed in rack 25 at 23.470 s, and read it again at 23.493 s. The run had 3.6 idle cores, and the delay was 283 ms, so this is not [the case of a saturated host](bugs/migrating-guest-gets-broadcast-twice.md#on-a-saturated-host).

The new device also got eight other broadcasts that were sent before the arrival, so the filter on the send time was not in effect. The reflectors had caught up about 50 ms before the broadcast, and the four switches of the two racks completed their tables just after it.
A restarted rack process has no fabric time until a switch with an established clock gives it one. Until then it dates no frame and reads every age as zero, and an ingress with a provisional clock dates none either.
I take that for the cause. It is only read: the record has no send times, and sealing hides the hops. It has no test.

### Broadcasts from a sibling of the elected forwarder

Lateness. The 10 `final_mismatches` of 9530 are five broadcasts between 71.911 and 71.917 s, 9 s after the last fault. Each of those racks got one copy, and no table was wrong.
Just before, frames took up to 56 ms instead of 6, on cores that the harness shares. [Steering](../docs/protocol/data-plane.md#steering) leaves a path after its round trip + 25 ms, also for a broadcast, which explains it. The check allows no steering after convergence.

### An ARP reply is lost in a pause

The `packet_losses` of 9530 and 9630 are [a known issue](blackbox-on-a-saturated-host.md#an-arp-reply-is-lost-in-a-pause): the guest stopped 15 and 18 ms after its request. It needs no saturated host: 9530 had 2.7 idle cores.

### Unmanaged moves into a split rack

Lateness, and a known issue. In 9631 a partition split racks 22, 25, 28 and 31. The four switches on one side lacked unmanaged moves into them until the heal, for up to 4.6 s.
The racks' other switches had restarted 2.3 s before, so the test counts them as no link, [as in 9611](blackbox-on-a-saturated-host.md#ten-fresh-seeds). With `--restart-grace 2s` the record has no violation.

## What no check covers

The lists have each of the five promises of the requirements. The first list is of 0.2, so some of its limits and sources are outdated. Beyond the README's [own list](../test/blackbox/README.md#not-checked), this test does not check:

| kind | promises |
|---|---|
| In the requirements | The size: it has 12 switches, 18 racks and about 20,000 addresses. So it shows a dead link with 20,000 addresses, but no resync of 1.8 million (B7, B9, B11) |
| Listed, without a counter | A commit on two disks, and failing stores (C19, C22 to C26); duplicate MACs (C17); one tenant's burst delays no other (C35), since overload waives every deadline; all of X and L; O but `locate`; S2, S4 to S12 and S14 to S16 |
| In the manual, and in neither list | Offloads, `--egress-rate` and fair shares; migration within a rack; `evpn restart` of a rack process without loss; the VM store on a stalled disk; port names and agents' certificates; the CNI plug-in and the libvirt hook; quarantine; regions and one reflector per site; durability and conflicts of networks; a sealed fabric drops forged datagrams |
| Not in these runs | Aging and collection under faults (C33, C34), `--clock-offsets`, and the optional fault kinds but `long-pause`. Loops and echoes are not checked with sealing |

Other tests of the repository may cover these, but not from outside under faults. H8 applies only without a fault, so 93% of the frames for migrating guests were exempt from it.
