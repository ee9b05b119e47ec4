# IP bindings

## Problem

An address record has room for one IPv4 address. From reading the code: an IPv6-only VM could not be probed, so it was never
learned; neighbor solicitations were flooded; gratuitous ARP was consumed, so no cache heard of a failover; and a switch went on
answering for the former owner of an IP. The 718,000 addresses of a median switch must not cost more than before.

## Options

Only the last was built.

| option | why not |
|---|---|
| A list of IPs in the address record | every record and queue entry grows, and two MACs' lists have no order, so an IP's move needs two writers |
| Address records under a reserved MAC that hashes the IP | all replication would be free, but 128 bits of IP and 48 of MAC do not fit, and the keys would reach the checker and the commands |
| Never answer, and forward each request to the owner (RFC 9161 section 3.4) | no wrong answer, but a stale record sends the request to nobody, so it needs the same records |
| Leases instead of tombstones | a cut-off switch would expire them, and with them the only way to probe an IPv6-only VM |
| **A second record, keyed by IP, in a table that is nil until used** | needs its own digests, store prefix, queue and upload |

A binding names a MAC and takes its location from that MAC's address, so a migration stays one update. Bindings are not
acknowledged. Losing one costs flooding, and a guest's next reply brings it back. They ride on flushes that happen anyway.

Flooding is always right, so every doubt ends in it: two claims, a tombstone, an incomplete mesh, DAD. RFC 9161 recommends answering
DAD, but an answer for the former owner makes Linux mark a moved address `dadfailed`.

Telling a boot's gratuitous ARP from a failover's needs an index of IPs, which only an ARP request builds. Building it per
announcement would put it in every tenant segment at a cold start. So an announcement is flooded only if its IP differs from the MAC's
own, has a binding, or conflicts in an index that exists.

A rack's static tenant segment is an ordinary address with a reserved MAC. A type 3 record would have needed the same merge, store,
join and replication-list code again.

## What failed

- A VM is probed at all its IPs, and at first any answer advertised the IPv4 address of the frame that had started the task. A test with
  real hosts, in which that address had just moved away, kept the old MAC in the client's cache. Now a new IPv4 address needs its own answer.
- `TestIPsFailOverUnderFaults` moves two virtual IPs among four migrating guests while reflectors and switches are killed, emptied or
  cut off. The tests with real hosts all passed before it found these:

| state | failing seeds | cause of the rest |
|---|---|---|
| first run | 15 of 300 | the new owner migrated before its probe, and the claim stayed in the old rack |
| the old switch hands the claim over by a tombstone | 3 of 1,000 | see below |
| the tombstone is repeated until it comes back | 27 of 5,000 | a wrong guess, that it was lost. A repeated claim kept the time of the first, which was older than the rival's binding. Also, a version that an emptied reflector had lost stayed on two switches. Some failures were the test's: it compared sequence numbers while a refresh was in flight, and now compares owners |
| a repeated claim takes the new time; switches return later versions | 2 of 6,000 | a claim ended on the echo of its earlier round, and only the DF reclaimed |
| each claim starts afresh; every switch of the rack reclaims | 0 of 9,000 | |

## Cost

32-core AMD EPYC VM with a load average of 37 to 57, so times are rough. Before and after the first commit, alternately, three runs each.

| IPv4-only fabric | before | after |
|---|---|---|
| table bytes per address, bulk load | 26.2 to 26.3 | 26.1 to 26.2 |
| `BenchmarkRouteCost`, 100,000 MACs, bytes allocated | 751.7 MB | 751.7 MB |
| the same, µs per route | 20.5 to 21.6 | 20.9 to 22.5 |
| the same with 9,000 tenant segments, bytes allocated | 75.7 MB | 76.5 MB |
| one unicast frame through the state machine, fastest of 3,000 batches | 112 to 145 ns | 112 to 157 ns |
| an idle `Advance`, the same | 96 to 103 ns | 122 to 213 ns |

A binding takes 157 bytes and 0.9 to 1.0 µs to merge (`go test ./internal/replication/table -bench MergeBindings`), mostly in two Go maps. Two per VM
would add 226 MB to a switch with 718,000 VMs. That size was not run; it would need the flat layout of the address table.

## Wireshark

conda-forge has neither `wireshark` nor `tshark`. The first idea was to lower the length field and call the per-message dissector,
but 4.0 registers only the stream dissector, which cuts the buffer at that field. So the script splits a long UPDATE at route boundaries.
