# The memory of the index of IPs

## Problem

[The owner function](ip-owner-function.md) gave every table an index of 6 bytes a record, because each new address needs a lookup on every importing switch. The median switch of the reference fabric grew from 60 to 67 MB.
A heap profile had 4.1 MB of index beside 23.6 MB of entries. The executable's mapped pages count in each RSS too: it has grown from 26.9 MB in 0.3 to 30.4 in 0.4 and 32.2 now, and exists once per host.

## Options

The result of a lookup must not depend on the form of the index.

| option | estimate |
|---|---|
| Scan for each new address | 15 µs at the reference fabric's sizes, times 50 creations a second and 1,500 switches: about a core |
| Slots of 2 bytes | 2.7 bytes a record; a resize reads every record, and a hit scans 1/256 of the table |
| A bit-sliced Bloom filter per bucket | 1.4 bytes a record, but 3 µs per creation at 68,000 records, which a burst of 20,000 a second would pay on every switch |
| `madvise` on the executable | lowers the RSS by 20 MB, and frees nothing |
| **One Bloom filter, scans, and the index only while lookups are frequent** | 1.5 bytes a record. A creation touches one word |

A table of over 32,768 records always has the index, so a scan takes at most about 50 µs and a build 1.5 ms. A smaller one builds it after 32 lookups that found an owner, whose scans have then cost as much as the build.
A false positive counts 1/16, because 1 to 3% of the creations have one, and a cold start must not build every index. A switch frees an index that has had fewer lookups in a quarter of `address_timeout`. A reflector keeps one that it has built.

A switch of 1.1 million addresses now has 0.84 MB of filters and 0.44 MB of indexes.

## The collector's headroom

Growth of 1 MB between two collections set GOGC to 50, on the assumption that a table was arriving. A routed switch with 39 MB live then had its next collection at 61 MB.
The headroom is now the last growth, between the usual 2 MiB and 50%.
It is at least half of the heap that has pointers, which matters only [with many tenant segments](longest-steps.md).

## Results, and what stands in the way

| median switch at full size, MB | RSS | the executable and libc | anonymous |
|---|---|---|---|
| bridged, with the index in every table | 68 | | |
| bridged, now; this run had TLS, whose sessions take about 1 MB | 65 | 31.5 | 33 |
| routed, now | 81 | 31 | 50 |

The aims were 60 and 75. A routed switch holds 1.12 million addresses, and 42 MB live: 27 of entries, 4.3 of networks, 1.5 of filters and indexes, 1.4 of racks and switches, and 1.2 each of tenant segments and hosting counts.
The runtime adds 2.8 of partly used spans and about 5 of its own. The kernel maps nearly the whole executable into each process, and the same build had only 25 MB of it after a `cp`, so the RSS also depends on the page cache.
Dead code is already eliminated. An entry of 20 bytes would save 4.5 MB, but its fields need 191 bits. A minimum headroom of 5% was not kept: it would put a collection of all switches into the same seconds of a run, for under 1 MB.

## A second search for waste

It found none that matters, so the routed aim is still missed. The fabric had 10 switches and 1.36 million VMs in 9,000 tenant segments and their networks, with nearly all VMs in four racks.
The other six switches then peak at 80 MB, of which 31 are the executable. With 1.8 million VMs, their mean heap profile had 37.2 MB of entries for 1.49 million addresses, 2.8 of filters and indexes, 2.6 each of networks and of tenant segments,
and 2.4 of pending changes. Those are left from the cold start of a small fabric, which logs more of its new addresses.

| attempt | result |
|---|---|
| `runtime.MemProfileRate = 0`, because the profiler's table is 1.4 MB | the median switch had 84.0, 79.9 and 79.9 MB with the profiler, and 79.5, 79.4 and 79.6 without. Few pages of that table are resident. Not kept |
| Sorted lists instead of the maps of the networks | not built: at most 1.3 MB by the profile, and slower lookups |

What is left costs CPU time or a new format: the headroom of the collector, 2.3 bytes a record of size classes, and the entry itself.
