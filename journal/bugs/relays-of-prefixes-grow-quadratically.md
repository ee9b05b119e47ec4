# Relays of prefixes grow quadratically

A lead of a tester (a model), reproduced on real processes. It breaks the rule that the work of a recovery follows what differs.

**Causes.**

1. Each reflector relayed each record to every other, also to its source.
2. A [load from one peer](empty-reflector-with-many-prefixes.md) replaces a source that is slower than about 5 Mbit/s. Behind a slower link every peer then answered with the whole table, all in the same order.

**Fixes.**

1. Beyond a weight of 256 a second, a reflector offers 22 bytes per relayed declaration or external route, and only to the 8 peers whose nearest it is (`internal/reflector/networkrelays.go`). The receiver requests what it lacks, from one peer at a time.
   The two relayers across a failed session still send whole records, which saves a round trip. A reflector that becomes responsible for a peer compares the buckets that it has skipped. Records in a switch's answer count as relays.
2. Each peer answers in another order, and receipts cancel the buckets that have arrived (`internal/replication/vrfsync/receipts.go`). A receipt removes only a bucket with an equal digest, so it cannot lose a record.

| one run each | before | after |
|---|---|---|
| traffic of 307,200 IPv6 prefixes (5.5 MB), with 12 reflectors and 12 feeds of switches; the limit is about 130 MB | 1,035 MB | 170 MB, by fix 1 |
| a site of 2 empty reflectors and 2 switches behind 2 Mbit/s has 102,400 prefixes (1.9 MB) after; the limit is 8 s | over 60 s | 28 to 33 s, in two runs |
| that site is settled after | 69 s, with 16.2 MB in and 12.7 MB out | 45 s, with 10.5 and 7.7 MB |

**Rejected, by reasoning.** Omitting the relays that a peer's digests cover within a delay sends everything again exactly when that peer is slow. No relays at all, with a comparison after each failure of a reflector, costs every pair the buckets that are in flight.

**Cost.** If the origin of a burst fails before every reflector has it, the rest spreads along the ring, with one more round trip per 4 reflectors.

**Remains.** Networks and subnets are still relayed to every reflector, because each message of [the vote](../network-calls.md) must follow them. That leaves the calls' order untouched.
A switch sends no receipts, because it awaits the echo of each record, so it still loads the table from each of its reflectors and is sent what they load. Each answer has up to about 0.5 MB in flight, which no receipt cancels.

**Tests:** `internal/reflector/networkrelays_test.go`, and `vrfsync.TestConcurrentAnswersSendMostBucketsOnce`.
