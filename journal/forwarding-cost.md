# The cost of a forwarded packet

This continues `forwarding-rate.md`. The target is 70% of a bare relay for small coalesced packets, and 83e89df reached 41% to 44%.

## Roofline

The relay takes 260 to 290 ns a packet on an idle guest: 85% in the kernel, and a third for sleeping and waking once per 256 packets. So 70% leaves a switch about 120 ns.
It spent 270, in a profile that gave 75 to prefetching, about 35 to misses of the flow cache, 35 to encoding and copying, 25 to decoding and hashing, and no more than 21 to any other function.

The old benchmark flattered the switch. Its 32,768 datagrams fitted the flow cache, it had no egress, and nothing answered echoes. It now has IMIX sizes, two loads with more MAC pairs than the cache
holds, the egress, and the acknowledgements of steering.

## What each change gained

Thread CPU time in ns per packet. The builds of a row alternated, three to five times, on a loaded host, where differences below 15% are not resolved. "In memory" is the switch without sockets, in a temporary benchmark.

| change | load | before | after |
|---|---|---|---|
| **A shorter datagram ends a coalesced message**, and adjacent payloads share a vector | mixed | 9,337-10,114 | 6,075-6,578 |
| | IMIX | 5,518-5,962 | 4,538-4,749 |
| | small | 658-720 | 640-746 |
| **Encoding in the driver's batch**, which saves one of two copies | small | 666-843 | 659-777 |
| | large | 1,143-1,320 | 1,074-1,345 |
| **An 8-way flow cache that the prefetch fills**, also at the egress; 6 cache lines per hit instead of 12 | small, in memory | 172-173 | 113-187 |
| | long tail, in memory | 195-285 | 180-196 |
| | uniform, in memory | 416-521 | 328-515 |
| | egress, in memory | 229-324 | 109-135 |
| **Branchless flags** | small | 620-625 | 619-695 |
| **No nil check of the tenant segment in the prefetch**, and no snooping of a cached frame | small | 615-688 | 560-708 |
| **Prefetching for echo replies and the scan of tunnels** | small | 830-972 | 695-806 |
| **Prefetching the slot of a new flow**, whose read-back had waited for its cache line | uniform | 1,195-1,799 | 1,211-1,358 |
| 9 entries of a bucket prefetched instead of 13; not kept | uniform | 1,211-1,358 | 1,189-1,426 |

The first row matters most for real traffic, whose sizes vary: such a packet costs 20 times as much as a coalesced one, nearly all in the kernel. It speeds up the relay and the rack process equally, so it does not raise the share.
Reads and writes of TAP devices now bypass the scheduler, which was not timed. The traces of 100 simulator seeds are identical before and after the flow cache, and of 40 for the driver's changes.

Steering landed meanwhile. With 1,500 busy tunnels, it has a switch handle up to 150,000 echo replies a second, one for every 7 to 10 packets of this benchmark. That is why the row for echo replies starts higher.

## What failed

- **A nil check is a load.** `&segment.digest` compiled to `TESTB AL, (AX)` ahead of the prefetch instruction, and had 53% of the samples of its function. Without it, most of that time moved to the prefetch
  instructions: the limit is the number of cache lines and pages, not the order of the loads.
- **A faster relay.** Each gain in the driver lowers the budget of the switch.

## Why 70% is still missed

With one destination, so without any cache miss and with one tunnel, the switch takes 549 to 597 ns beside the relay's 300 to 365: about 60%. The instructions alone exceed the budget. That profile is flat: 34 ns for the prefetch pass,
22 for the flow hash, 18 for decoding, 24 for encoding and the copy, 15 for the cache lookup, and about 45 in ten functions that check the link and select the path.

Only a path that recognizes a whole header and copies a prepared one would fit. It would have to repeat the rules for migrations, steering, path searches, limits and captures, or be invalidated by each. `forwarding-rate.md` measured
such a cache, without invalidation, at 65%. It was not built.

A rack process is bound by one system call per TAP frame. Segmentation offload on the device (`IFF_VNET_HDR`) is the next step for a guest's TCP stream.
