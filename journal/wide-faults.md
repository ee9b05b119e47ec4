# What a wide fault costs, and what was taken out of it

## Problem

With the new replication protocol, both scenarios of wide faults still missed thousands of deadlines at full size. `recovery-speed.md` and `scoped-rounds.md` have the earlier steps.

Two 32-core guests were used. On the *quiet* one the reference load takes 17 cores. On the *shared* one it takes 16 to 23, depending on the minute, so the same build recovered an empty restart in 7.4 s and in 11.5 s.
Every figure is a single run. Times from the shared guest therefore show little, and the core-seconds of a profile less those of the steady load showed more.

## The roofline is the spare CPU time

| fault | core-seconds above the steady load | on 15 spare cores | largest parts |
|---|---|---|---|
| all reflectors restart with their disks | 56 | 3.7 s | reading the store 13, indexing it 11, withdrawing and restoring every next hop 8 |
| all restart empty | 68 | 4.5 s | merging 19, offers and requests 13, garbage collection 11, the store 8 |
| a site restarts | 48 | 3.2 s | the switches' tables 17, of which 5 are the lab's history; the reflectors' answers 8 |

The steady load is two thirds kernel time, in wake-ups and loopback sends, and does not yield during a recovery.

**A wrong guess:** that the reflectors only lack their share of a core, since each got 35 to 45% while it had work. With `nice -10` for them the switches starved instead: 17.8 s for an empty restart, and 8,000 false detections.
Huge pages were no way out either. A page fault costs 2.8 µs here, and a huge page 0.2 µs per 4 KiB if the host has backed it, but 9 to 17 µs if not.

## What each change gained

| change | measured on | before | after |
|---|---|---|---|
| A session outlasts a pause if the peer's kernel acknowledges a KEEPALIVE | `recovery_s` of the pause, shared guest | 1.9 s, and 4,500 new sessions | 1.13 s, and none |
| After a stall a reflector withholds its view, where it had held every feed for 200 ms | the same; 1.06 s on the quiet guest | 1.13 s | 0.98 s. In the simulator the moves of the pause arrive within 50 ms |
| A starting reflector has no view while another answers but is outside its component | profile of the switches | 8 core-seconds of false withdrawals | not profiled again |
| A marker visits the pending changes, not each import's | profile of the switches | 10 core-seconds | 1.5 |
| The store loads while sessions open | `recovery_s` with disks, shared guest | 5.6 and 7.5 s | **7.6 s.** On a saturated host an overlap gains nothing |
| The index by rack buffers and sorts its changes; the store's merger reuses its buffers; a shorter encoder for the lab's history | the same, quiet guest, with the rows above | 5.7 s | 3.8 s |
| A pulled run is one dirty range; no offer of a partial table | CPU time of an empty reflector in the window of its recovery, shared guest | about 68 core-seconds | 57. With all rows above, 7.9 s on the quiet guest, from 16.9 |
| A recovering reflector defers a large commit | `resync_s` after an empty restart, shared guest | 7.1 to 11.1 s | 6.8 s, within the noise |
| No pause between bulk steps on a saturated host | a site's `resync_s`, shared guest | 11.6 s | 4.6 s, but 11.4 s in a slow minute |
| Another reflector's detection ends the deferral of this one's | last withdrawal after 60 switches freeze, shared guest | 564 ms | 452 and 606 ms; 286 ms on the quiet guest |
| Joins before comparisons; a window that follows each reflector's speed | a site's `resync_s`, quiet guest | 9.3 s | 6.9 s with 20 ms between sites and a fixed window, 7.5 s with 60 ms |

**Why the window adapts.** With 128 joins at each reflector, a site's own two held 22% of all requests from the first moment, and served 21 million records each. The other 22 were idle after 2 s.

**Why a detection was deferred.** The deferral grows with the square of the run queue, and the first withdrawals wake 1,500 switches. So the last of a switch's three reflectors detected it up to 350 ms after the first.

## A starting switch: the whole table, or a tenant segment on demand

The design asked for lookups of single addresses. The unit of completeness is the tenant segment, and the mean one has 600 records on a switch, so a join costs about one round trip too. A switch now forwards once it has
attachments, and a frame moves its tenant segment to the front. That needed no new message. It must not learn meanwhile: without a table each of the site's 150,000 VMs would look new.

After a site's restart, frames reach its racks from 0.5 s, where they had waited for the whole table. Frames from its racks need a complete reflector. That takes 3 to 3.5 s, because the site's own reflectors are reachable and
must first read their stores. Then 85 to 90% of the dropped flows resume within a second. The rest took up to 6 s more, so `forwarding_s`, which waits for the last switch, fell only from 9.4 to 5.0 and 7.5 s.
I did not find why. A join that is in the queue of the only prompt reflector cannot be overtaken, which may explain it.

A checkpoint on the switch's disk was not built. It could not be used before the same marker, so it would shorten the transfer and not those 3 s.

## Left

- The first 2 s of a restart of all reflectors go to 4,800 handshakes. A mesh session waits behind the 188 switches at each of its four steps.
- A scoped round needs every switch's answer and the slowest reflector. At full size the first one ends only with the whole recovery, so it helps on slow networks and not here.
- A cold start takes 35 to 55 s: 8 to start, 20 to 25 for the reflectors to learn, and 13 to 25 for 26 GB of new pages in the switches.
- **Overload can outlast its cause.** On a guest that lost 8 of its 32 cores to its host, the reference scenario collapsed at the restart of one reflector: the median move took 19 s, and the reflectors had not converged at the end.
  83e89df, in the run before, missed 10,000 deadlines and converged. No logs were kept. The removed pause between bulk steps is a suspect, and so are the copies that every switch sends while the mesh is incomplete.
  An attempt to reproduce it on 14 cores did not get past the cold start: the racks announced too slowly to count as a burst, so each address was streamed, and each reflector also sent up to 240,000 attachment records in half a second.
  With the pause restored, and confined to 12 cores after its start, the fabric missed 1,060 deadlines and converged. The run without the pause lost so much time to its host that it did not finish its start, so the pair proves nothing.
