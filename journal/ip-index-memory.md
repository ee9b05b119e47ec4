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
