# The speed of the replication protocol at full size

## Problem

The protocol of cursors, offers and markers passed the simulator, which has no cost. Its first run of the reference fabric did not finish the cold start in 200 s.

Full-size figures are single runs, each on a fresh 32-core guest, unless they say otherwise. The guests differ: the cold start of 83e89df took 38 s on one and 90 s on another,
and a guest's first run pays for untouched memory. So only large differences mean anything. Profiles are from fabrics of 100 to 150 switches on a busy machine.

## Rooflines

The reference load takes 15 to 17 cores, and the idle fabric about 8. A record merges in about 40 ns with warm caches.

| row | records | at 40 ns, on the spare cores | measured cost of a record | measured |
|---|---|---|---|---|
| cold start: reflectors learn | 43 million | 0.1 s | about 5 µs | 16 to 20 s |
| cold start: switches load | 1,080 million, 26 GB of new pages | 1.8 s | about 300 ns, and 100 ns at the reflector | 16 to 24 s |
| cold start: 1,548 processes start and connect | | | | 7 to 10 s |
| all reflectors restart empty | 43 million | 0.1 s | about 3 µs | 16.9 s |
| a site restarts | 90 million | 0.2 s, but 1.8 s for the two reflectors that serve it | 200 ns in a small fabric | 9.3 s |
| all restart with their disks | the moves of about 4 s | 1.5 to 2 s to load the store | | 5.7 s |

A reflector's 3 µs has no dominant part. In the profile of an empty restart, collection and sweeping took about 0.55 µs, the store 0.7, offers and requests 0.5 with a third of the full size's sessions,
the index by rack 0.3, the merge 0.2 and the lab's history 0.1. The 40 ns are not the limit that matters: cache misses, page faults and wake-ups are.

## What each change gained

| change | before | after |
|---|---|---|
| Refused creations are charged too, so nothing of a burst is logged; a copy merges by runs, without scanning the pending changes (6ab77c8) | no start in 200 s | **none in 90 s either.** In a small fabric the switches took 3 cores instead of 7 |
| The joins of a burst's sources wait for its end, and a verdict does not wait for the join (ab4a698) | no start | 47 and 60 s |
| Review only the changed joins, recycle output buffers, collect less during a load, four threads in a reflector, and skip offers of a pulled digest | cold start 47 to 60 s; disks 7.9 s; empty 21.8 s | 63 s, 7.3 s and 19.3 s with 3 cores of steal time. Not separated, and **within the noise** |
| A long burst ends after a longer gap, and the mesh's and standby feeds' repairs wait for it (3f21de9) | a noisy guest: reflectors received 10 to 20 MB/s of repairs from 10 s into the burst, and no start in 75 s | 41 s, on the guest where 83e89df had just taken 90 s as the first run |
| Recover from the mesh before asking the switches (b9e322a) | one empty reflector 9.0 s, with a withdrawal of 878 ms and 50 false detections; disks 7.3 s; empty 19.3 s | 4.4 s, 45 ms; 5.7 s; 16.9 s |
| A starting switch keeps a window of joins with every reflector | a site's restart 11.2 and 15.5 s | 9.3 s |
| A burst may last 60 s instead of 30 (c850b80) | with 5 cores of steal time the start stalled from the 30th second of the burst | not measured on such a guest |

**Why the start collapsed.** A rack repeats an announcement until its verdict, the verdict waited for the join, and a saturated host throttles joins. Each join in the middle of the burst also had to be
repeated, from three feeds. The saturation slowed the racks to below the rate of a burst, so their addresses were logged and streamed one by one, which kept the host saturated.
That last loop remains: on a host too slow to announce 5,000 addresses a second, the start crawls.

**Why the site was slow.** Its own reflectors need 4 s to load and catch up. By then every switch had asked the third reflector, in another site, for its whole table. Two processes served 90 million records.

## What failed

- I took the logged creations for the whole cause of the collapse, from the profile of a small fabric. A small fabric has no throttled joins. Sampling the racks' pending counts and the reflectors' counters at full size was of more use.
- Skipping offers of a digest already pulled was meant to remove most of the 320,000 requests of an empty reflector. In a fabric of 120 switches 13% of the offers were still requested, with no figure from before, and the bytes received at full size did not fall.
  Its first version kept those digests when the table was discarded behind a floor, and counted a withheld answer. It lost addresses in 2 of 1,000 seeds of the focus `recovery`, and never reached main.
- One guest lost more than half of its cores to its host, and its run was discarded.

## Not built at that point

Completeness per tenant segment, forwarding before the whole table, sessions that outlast a pause, and a start before the store has loaded. `scoped-rounds.md` and `wide-faults.md` continue with those.

One empty reflector takes 4.3 s, where 83e89df took 2.0 s, and the fabric takes 1.5 to 2.4 more cores. Neither has been attributed; the data plane's steering changed between the same commits.
