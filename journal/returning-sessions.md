# What a returning session costs

## Problem

When a site's partition healed, the reflectors on both sides were busy for 1 to 2 s, and lookups, joins and moves waited behind that. The test fabric has 270 switches that import on demand, 3 reflectors and
800 changes a second, on 8 cores. One site is cut off for 16 s. Counters per message type showed three kinds of work that found nothing new:

| work of the healed reflector, per heal | cause |
|---|---|
| 2.6 million records fed, 0.6 s | a closed session lost its key filters, so its replay had every change of the large tenant segments |
| 18,700 Selections with 400,000 keys and 7 MB of `HostingRacks`, 0.65 s | one key that was resolved in the feed's absence, or one unanswered lookup, repaired whole imports |
| 146,000 copies from the switches | mostly their partial tables, which those repairs had made unconfirmed |

## Design

**The reflector keeps a switch's filters** until the switch restarts, or its Follow omits the tenant segment. **The switch keeps the keys that a feed has not answered,** adds those that it resolves without that feed, and sends them as ordinary
lookups when the session works again. Until their answer the feed is not synchronized, and verifies no partial table: its stream may have omitted an old tombstone of such a key. Beyond 8,192 keys the imports are repaired as before.

Keeping the filters alone, as a first prototype did, was wrong in two ways. Reading found both, and 2,400 random seeds had found neither.

- A replay sends only current changes, and only a rack's *first* address passes every filter. If that one had moved on, the switch never learned of the rack, and sent it no broadcast. The replay now sends any live record of that rack instead.
- A partial answer creates the filter. If the session lost that answer and the repeated request got a whole one, the switch had a whole table behind a filter. A request without a Selection now deletes the filter.

A Lookup no longer flushes the stream. Its answer is the current record, which no earlier change can replace, so only the watermark must precede it.

A switch's replay was one step of the loop: 31 ms for 65,000 changes that it imports, and 136 ms for 260,000. It now takes steps of about 4 ms, one switch after another. A reflector's replay is still one step, of at most 65,536 changes.

| seed 1, one run each | before | after |
|---|---|---|
| late moves; false detections | 139; 91 | 0; 0 |
| `recovery_s` | 1.60 | 0.62 |
| records fed; Selections; copies, at the healed reflector | 2,640,000; 18,700; 146,000 | 430,000; 2,700; 57,000 |
| its time per Lookup | 9.8 µs | 5.1 µs |

## The mesh

With 3 reflectors the mesh's share is small, but it grows with their number. In a simulator that charges CPU time, one of 32 sites was cut off for 6 s at 5,000 changes a second, so it had missed 29,000.
Each of 31 peers replayed all of them, and the healed reflector relayed what the first had sent to each of the others. A replay had no numbers, so no receipt could cover it.

| records at the healed reflector, one run each | from the mesh | to the mesh | copies from switches |
|---|---|---|---|
| before | 877,000 | 840,000 | 28,000 |
| relays keep their numbers, a session opens with Receipts, and a flushed peer's count as one's own | 277,000 | 439,000 | 28,000 |
| a returning switch's marker waits for the mesh | 248,000 | 293,000 | 21,000 |
| so do its copy epoch, and the requests to all switches | 269,000 | 254,000 | under 10,000 |
| a reflector's replay of its own changes has numbers too | 246,000 | 43,000 | under 10,000 |

A switch's copy that arrives before the mesh's replay counts as the reflector's own change, which it owes to all. Deferring only the marker was a wrong guess: most copies answered offers, which a switch makes for each
import whose pending changes have overflowed during the absence. What remains are the 7 peers of the same region, which all reconnect before the first has been flushed. The receiver drops their repeats by number, once it can.
The next section removes them.

**Costs.** A relay has 8 bytes more. While a reflector answers probes but its session does not work, changes that only a switch can carry across wait up to 900 ms longer, once per return. A first bound of 400 ms ended before a handshake at 150 ms of round trip.

**The replay must also be read first.** A connection that fills the read buffer gets one read per round, and a round of 200 returning switches took 0.2 to 0.4 s. So the mesh's 600 KB arrived over 1.5 s.
The mesh now has rounds of its own, and half of the time for bulk input.

| 360 switches on 16 cores, 6 sites in 2 regions, 2,500 changes a second; one run each | late moves | `recovery_s` | move p99, ms |
|---|---|---|---|
| both | 0 | 0.46 | 394 |
| without the mesh's own rounds | 0 | 0.59 | 473 |
| without the wait of the copies | 17 | 1.17 | 430 |

**A harder fabric still fails.** With 400 switches in 4 sites, each a region of its own at 150 ms, 200 far sessions return to one reflector. On 16 cores it had 71 and 110 late moves before the copies waited, and on 12 cores of a busy host
447 to 3,254 afterwards; the two were not compared alike. That reflector's loop is full for over a second: about 2 ms to open a session, and 100 ns for each of 13,000 missed changes that pass the 16 groups of filters, for each of 300 switches.
The 900 ms then end before its mesh is flushed.

A returning switch also compared attachments twice, and each request sorted all of them again, because each returning switch changes some. It now asks once, and a change updates the list in place.

## One replay at a time

At half of the target, on 56 machines, the heal was the only fault with a violation: 10,126 late moves. The healed site's machine was saturated for a second, so all 47 sessions opened before the first was flushed.
Its reflector received 115 MB in 9 s, and each peer's new changes waited behind that peer's replay.

Now a session with over 1,024 relays only offers them. The receiver requests one offer, and the others once that peer is flushed, with the receipts that it inherits. A slow peer delays the next by 500 ms.

| option | verdict |
|---|---|
| Delay the other sessions' Introduction | Their own changes would wait too, in both directions |
| Let each origin's replay cover its relays | An origin skips its superseded changes. If the later record is another reflector's, and both fail, a third one would wrongly omit its copy |
| Make a repeated relay cheaper | It costs 0.35 µs already. The bytes ahead of the new changes are the harm |

**The first version gained little.** In one run the reflector still got 25 MB of relays, although the simulator showed that the requested ones were few. The rest were *urgent* relays: the healed reflector's Adjacency lists one origin after another,
so each peer in turn believed that it alone bridged some origin, and sent all of its changes from the cursor. While the offer is open, only later changes are urgent.

**A replay looked like a burst.** Its 12,000 creations exceeded the share of the largest tenant segments, so the log omitted them, and every switch then repaired those tables with all its keys: 8 MB of Selections and 1.3 s of the loop.
They had been admitted when they arose, so they now count against no rate, unless the Numbering says that they were a burst then.

| 32 reflectors in the simulator that charges CPU time, one run each | relayed records at the healed reflector |
|---|---|
| offers | 457,000 |
| and only later changes are urgent | 75,000, where 29,000 were missed |

A replay looks up each change, and now prefetches them. `BenchmarkReplay`, three alternating runs: 720 to 884 ns per change, then 320 to 335.

**Failed:** an eighth of the budget of path searches for the broadcasts to a lost site (`ablations/lost-rack-budget.patch`). Its switches get about 36,000 PathRequests in the second of the heal, and that changed nothing:
12,700 and 12,500 in a simulation of 768 switches. Four fifths of the requests are of searches that have not failed yet, because each sparse frame, unicast or broadcast, comes from another ingress.
One sample of relays per round trip (`ablations/paced-relay-samples.patch`) took off a quarter, 8,100 to 6,000 with 256 switches, which is too little for a slower search. An ingress would have to learn from others that a whole site is lost.

## The fills of a starting switch

A restarted switch's links have the lowest rank until its fills end, and those had 200,000 records a second. So it forwarded after 2.1 s in the reference fabric, where 0.3 took 0.55 s.
The reflector took several fills at once for a start, which was also true of a serving switch after two moves. The switch now marks the fills of its start as urgent, and those share 8 million records a second per reflector.

Removing the limit altogether was the first prototype. A restarted site would then have the whole loop of its reflectors. The shared rate alone was not enough either: the first switches of a site ended their fills while their siblings still joined,
and then kept all traffic until those had been filled too. One run forwarded after 12.4 s. So a fill is urgent only if one of the switch's racks has a working sibling.
In the reference fabric a restarted switch has its table after 0.25 s, ends its fills after 0.38 s, and forwards after 0.55 s.
