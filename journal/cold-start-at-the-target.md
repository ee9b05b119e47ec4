# Why the target's cold start collapsed, and what ended it

Every run is `scenarios/target.yaml` with one reflector per site and `import: on_demand`, on 53 to 56 AMD EPYC VMs of 8 cores, without announcement waves. Each but the last had other VMs, and added several changes, so no row isolates one.
A goroutine sampled the loop's stack after 100 ms without an `Advance`. That, and the racks' `pending_count` over time, found more than the CPU profiles, which were flat.

| run | build | start | reflectors' stalls and suspensions | the load |
|---|---|---|---|---|
| 1 | marks in the log; repairs wait for the burst; a budget for offers | 3.9 million addresses after 78 s, and stopped | 139,000 suspensions in 50 s | |
| 2 | also late answers of replicas, the racks' window, the busy period | 175 s, of which 109 announcing | 13,000 suspensions, nearly all before the announcing | every link failed 0.8 s before it; move p50 659 ms |
| 3 | also the nearest replica, attachments per read, the Bloom filter, the lab's own stalls | 143 s. 52 of 53 hosts had announced after 47 s; the last, which lost 20 to 68% of its time to the hypervisor, after 115 s | | p50 about 150 ms until the partition, 361 ms in all |
| 4 | also no long replay for on-demand switches | 177 s, on VMs of which 6 lost over 5% | one mesh session closed during the burst, and offers began early | the empty reflector had 1.6 million addresses after 150 s: see cause 6 |
| 5 | also cause 6; 56 VMs | 156 s, of which 22 waiting for one slow host | | the empty reflector kept losing sessions: see cause 5. Stopped after 65 s |
| 6 | also the longer timeout of a stalled stream; site 0's reflector on a host of its own | 231 s | | the empty reflector had every address after 40 s, and did not serve; 626,225 `final_mismatches` |
| 7 | 36c6f89f, with the final checkpoint 100 s after the load | 225 s | | **no final mismatch:** the tables are late, and heal |

Run 2 had 2.1 million final mismatches, and run 3 had 0.9 million. Run 3 announced at 350,000 addresses a second, and the later ones at 220,000, as run 2 had. Whether its VMs or its build were faster is not known.
The builds of runs 3 to 7, and of the runs at half of the size, gave a rack process 4,096 slots; 0.4 gives it 1,024.

## Causes

1. **No route was ever acknowledged.** In run 1 every rack's `pending_count` stayed at its first value for 45 s, while the tables grew. A reflector asks another replica after 1, 2, 4, 8 and 16 s, and ignored the answer to a replaced request.
   The replicas fell behind by about 0.7 s a second, so each answer came just too late. A late answer now counts.
2. **The racks' least rate exceeded the fabric's greatest.** Without acks a process still made a full step every 250 ms, about 4,000 VMs a second. 96 processes offered 400,000 a second to reflectors that merge 200,000 to 350,000.
   Their fixed windows of 8,192 alone held 3 s of that work, against retry delays of 400 and 500 ms. The window is now 512 plus the acks of the last 500 ms, and a step without acks halves its budget.
   A saturated host keeps the fixed window, because its acks are late at any rate.
3. **A distant replica limited a site.** 8,192 claims per round trip of 300 ms, with three switches claiming each managed VM, is 9,000 VMs a second. The replica is now one of the nearest other sites.
   An acknowledged route can therefore have both of its disks in one region, until the other reflectors' next commit.
4. **Single steps of the loop.**

| step | longest stall, ms | change |
|---|---|---|
| an attachment visited all 422 sessions | 995 | once per read. It is still the longest step while the sessions start, at up to 466 ms |
| a flush of the mesh encoded or scanned a burst 47 times | 861 | `OutputBudget` per `Advance` |
| a switch of large racks replaced 200,000 filter keys in a shared map | 1,369 | a counting Bloom filter. Its growth takes up to 241 ms |
| a returning on-demand switch got an unfiltered replay | 2,437 | it was reconciled instead, which was worse [after a heal](#the-heal-of-a-partition) |
| the lab sorted 500,000 events on each rack process's loop | over 150: every link failed | off the loop |
| the lab's checkpoint put the largest tenant segments into one part | 186 | parts count addresses |

5. **Idle cores hid the overload.** The slack of BFD follows the host's run queue, which was short. A reflector whose steps are late during bulk input now asks its peers for 1 s more.
   That also applies to a stream that falls behind its BFD packets, for which switches had closed 580 sessions of one recovering reflector in 45 s.
   A silent failure of that reflector is then detected as much later. Sending BFD from another thread was rejected on paper: it would hide a hung loop, and each packet needs the lease, the stream offset and a sealing counter.
6. **A recovering reflector replayed its last 65,536 changes to each new session,** without key filters. That was a third of its loop, and closed further sessions. Reconciling every returning on-demand switch had made it more frequent.
   Such a replay is now at most 1,024 changes, and a standby feed gets none while the table loads.

## The heal of a partition

Reconciling every returning on-demand switch removed the long replays, but a healed site's reflector then has all those requests at once, and loses its sessions again. Half of the target, on the same 53 VMs, with two partitions of 6 s in 45 s:

| a serving reflector, in this order | `recovery_s` of each | late moves | late failovers |
|---|---|---|---|
| reconciles | 6.2, 23.6 | not recorded | not recorded |
| replays | 7.5, 6.7 | 11,158 | 4 |
| reconciles | 14.0, 23.6 | 32,373 | 57 |

Neither meets the deadlines. A serving reflector therefore replays again; runs 4 to 7 and the tables of `where-the-time-goes.md` precede that. Keeping a switch's key filters across its sessions would make the replay short, but the switch would have to name the keys that it has resolved meanwhile.

## A false alarm

Run 7 had 26 `stale_overrides`. The 20 examples are of two VMs that left site 11 at 0.12 s, and whose old racks still answered probes at 0.5 to 1.1 s. That site's host had lost 28% of its time, and its rack processes had their events
only 0.5 s after the start. So the lab had those VMs in two racks. The other six were not seen. Such a host now [fails its run](bugs/lab-host-begins-load-late.md).

## The fan-out

`BenchmarkFanOut` has 375 on-demand switches and 2 million addresses. A move cost 31 to 32 µs when each stream tested each change, 12 to 14 with the recipients marked in the log, and 8 to 11 once the filters' union also named a
sixteenth of the switches (two or three runs each, on a shared host). The last step was measured with a map, before the Bloom filter.

The feeds' pauses grew with the rate on every host, to 94 ms in the mesh and 140 ms towards the switches. They now do so only on a contended one.

## Wrong guesses

- **That the fan-out and the system calls were the limit.** They were 51% of the profile of a loop that was half idle. The marks alone left the collapse as it was, and the writes were not moved off the loop.
- **That a restarted switch waited only for the recovering reflector's own switches.** It no longer does while the mesh is complete. At the target some mesh session fails every few seconds, which restarts every round, so it still waited.
- **That pulling an offer of several peers once would end the slow recovery.** In run 3 an empty reflector had 9.4 million addresses after 35 s, and needed another 35 s for the small tenant segments.
