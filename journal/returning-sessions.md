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

| seed 1, one run each | before | after |
|---|---|---|
| late moves; false detections | 139; 91 | 0; 0 |
| `recovery_s` | 1.60 | 0.62 |
| records fed; Selections; copies, at the healed reflector | 2,640,000; 18,700; 146,000 | 430,000; 2,700; 57,000 |
| its time per Lookup | 9.8 µs | 5.1 µs |

## The fills of a starting switch

A restarted switch's links have the lowest rank until its fills end, and those had 200,000 records a second. So it forwarded after 2.1 s in the reference fabric, where 0.3 took 0.55 s.
The reflector took several fills at once for a start, which was also true of a serving switch after two moves. The switch now marks the fills of its start as urgent, and those share 8 million records a second per reflector.

Removing the limit altogether was the first prototype. A restarted site would then have the whole loop of its reflectors. With the shared rate, 40 or more starting switches get what they had before.
In the reference fabric a restarted switch has its table after 0.25 s, ends its fills after 0.38 s, and forwards after 0.55 s.
