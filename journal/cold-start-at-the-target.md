# Why the target's cold start collapsed, and what ended it

Every run is `scenarios/target.yaml` with one reflector per site and `import: on_demand`, on 53 AMD EPYC VMs of 8 cores, without announcement waves. Each had other VMs, and added several changes, so no row isolates one.
A goroutine sampled the loop's stack after 100 ms without an `Advance`. That, and the racks' `pending_count` over time, found more than the CPU profiles, which were flat.

| run | build | start | reflectors' stalls and suspensions | the load |
|---|---|---|---|---|
| 1 | marks in the log; repairs wait for the burst; a budget for offers | 3.9 million addresses after 78 s, and stopped | 139,000 suspensions in 50 s | |
| 2 | also late answers of replicas, the racks' window, the busy period | 175 s, of which 109 announcing | 13,000 suspensions, nearly all before the announcing | every link failed 0.8 s before it; move p50 659 ms |
| 3 | also the nearest replica, attachments per read, the Bloom filter, the lab's own stalls | 143 s. 52 of 53 hosts had announced after 47 s; the last, which lost 20 to 68% of its time to the hypervisor, after 115 s | | p50 about 150 ms until the partition, 361 ms in all |
| 4 | also no long replay for on-demand switches | 177 s, on VMs of which 6 lost over 5% | one mesh session closed during the burst, and offers began early | the empty reflector had 1.6 million addresses after 150 s: see cause 6 |
| 5 | also cause 6; 56 VMs | 156 s, of which 22 waiting for one slow host | | the empty reflector kept losing sessions: see cause 5. Stopped after 65 s |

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
| a returning on-demand switch got an unfiltered replay | 2,437 | it is reconciled instead |
| the lab sorted 500,000 events on each rack process's loop | over 150: every link failed | off the loop |
| the lab's checkpoint put the largest tenant segments into one part | 186 | parts count addresses |

5. **Idle cores hid the overload.** The slack of BFD follows the host's run queue, which was short. A reflector whose steps are late during bulk input now asks its peers for 1 s more.
   That also applies to a stream that falls behind its BFD packets, for which switches had closed 580 sessions of one recovering reflector in 45 s.
   A silent failure of that reflector is then detected as much later. Sending BFD from another thread was rejected on paper: it would hide a hung loop, and each packet needs the lease, the stream offset and a sealing counter.
6. **A recovering reflector replayed its last 65,536 changes to each new session,** without key filters. That was a third of its loop, and closed further sessions. Reconciling every returning on-demand switch had made it more frequent.
   Such a replay is now at most 1,024 changes, and a standby feed gets none while the table loads.

## The fan-out

`BenchmarkFanOut` has 375 on-demand switches and 2 million addresses. A move cost 31 to 32 µs when each stream tested each change, 12 to 14 with the recipients marked in the log, and 8 to 11 once the filters' union also named a
sixteenth of the switches (two or three runs each, on a shared host). The last step was measured with a map, before the Bloom filter.

The feeds' pauses grew with the rate on every host, to 94 ms in the mesh and 140 ms towards the switches. They now do so only on a contended one.

## Wrong guesses

- **That the fan-out and the system calls were the limit.** They were 51% of the profile of a loop that was half idle. The marks alone left the collapse as it was, and the writes were not moved off the loop.
- **That a restarted switch waited only for the recovering reflector's own switches.** It no longer does while the mesh is complete. At the target some mesh session fails every few seconds, which restarts every round, so it still waited.
- **That pulling an offer of several peers once would end the slow recovery.** In run 3 an empty reflector had 9.4 million addresses after 35 s, and needed another 35 s for the small tenant segments.
