# The owner of an IP is a function of the table

## Problem

In 0.4 a switch kept a Go map from each `Address.IP` to "the MAC that took it last", built by the first ARP request in a tenant segment. Testers (models) showed four wrong answers, three without any fault:

| script | cause |
|---|---|
| `lookup_announces_former_ip_owner`, `repair_announces_former_ip_owner` | "last" was the order of merges, which in a lookup or a repair is that of the hashes. The switch sent a gratuitous ARP for a deleted VM |
| `migrated_client_misses_reused_ip` | without the map nothing was announced, and a migrated client had sent no request to build it |
| `first_declared_ip_stays_with_binding` | a route was compared with routes only |

The map was also 1.5 times as large as the table, and any binding built it on every importing switch.

## Rule

`table.Segment.FindIPOwner` is the only code that selects an owner, for answers, routing, announcements and claims. It reads the binding and the live addresses with that IP, and nothing else.

**A live binding precedes every address.** The first idea was "the highest version wins". But the version of an address dates its location, not its IP: a VM that had dropped an IP would take it back by migrating.
So a later address only *disputes* a binding, which makes switches flood and the gateway search. The switches of a new address whose IP has another record probe the guest, and its answer becomes a binding.
If the guest has not booted, it misses those probes, and its rack then polls the IP as it does those of `--ips`. Polling every `--ip` from the attach was rejected: its answer can precede the route at a sibling or a joining switch, and would give ordinary VMs a binding.

**A merge announces nothing.** It notes the owner before it. The next step of the loop compares that with the present owner, after a running repair or lookup has ended, and announces only a successor with a later claim.
Comparing at each merge would be right for two owners, and wrong for three: a repair can bring the second before the third. A lookup finds no former owner, so it is silent.

**A tombstone has no IP,** so the function cannot know that an IP has had an owner.

| option | result |
|---|---|
| Announce every new address | not built: each creation becomes a broadcast to its whole tenant segment |
| Keep the IP in the tombstone | not built: changes the 24-byte entry, the digest and the store |
| **Remember up to 4,096 released IPs per switch** | the client loses no packet. 100 KB from the first deletion on |
| **and correct the sender of a frame to a withdrawn MAC** | needs no state, so it covers a switch that has joined or restarted after the deletion, and a lost announcement. It costs that first packet, and cannot help if the deleted VM was the next hop |

On demand, a switch now follows the IP of every address that it holds, and forgets only IPs without a record. The reflector's filter has two keys per address for that, instead of one.

## The index

Most tables have since got [a filter in its place](ip-index-memory.md).

| option | result |
|---|---|
| Scan, and build the map after 255 scans (a prototype) | the result still depends on whether the map exists, unless each new address scans: about 30 µs per creation and switch at 20,000 addresses (estimated) |
| Build an index at the first lookup, as the reflectors did | 69 ms in one step at 1.5 million addresses |
| Only the new owner's switches look for a rival | not built: they too need the index, and every switch has new addresses |
| **Every merge maintains a compact one** | below |

A slot is 4 bytes: 16 bits of the IP's hash, which give its position, and 15 bits of the MAC's, which find the record. Above 8,192 records the index has 256 shards that grow separately, so the largest step moves 6,000 slots at 1.5 million.
A table of up to 128 records is scanned. A move does not touch the index.

Alternating runs on 4 cores of a busy machine, three of each:

| | 0.4 | now |
|---|---|---|
| `table.BenchmarkLoad/bulk`, ns per record | 47 to 49 | 78 to 86; 114 to 126 before `Reserve` sized the index |
| the same, bytes per record | 26 | 32 to 33 |
| `edge.BenchmarkCreations`: a switch of 717,000 addresses, MB | 19.5, and about 29 more with the map of every tenant segment | 24.0 |
| the same, ns per creation or deletion, with cold caches | 617 to 854 | 1,281 to 1,525; 1,416 to 1,776 with Go maps of the released IPs |
| `edge.BenchmarkColdMoves/batch=64`, ns per move (two runs) | 594, 603 | 615, 649 |
| `table.BenchmarkFindIPOwner`, ns at 20,000 and 1.5 million records | | 286; 1,000 |

So a fabric in which no guest sends ARP pays 4.5 MB per switch of that size, and any other saves memory. A creation or deletion costs one or two more cache misses. They are not prefetched, because a batch cannot tell them from moves before it has read the entries.

## Reclaims

In 0.4 the former owner of an IP took it back once if it still answered, and the new one then did the same. With IPVS every node answers for a service IP, so each failover sent traffic back for some milliseconds (`former_owner_is_announced`).
The former owner's answer is now an ordinary claim: it wins by a higher rank, or when the new owner misses its probes, which it has verified for 5 s. That deleted the count of reclaims per rack, their adoption from siblings, and a separate verification of reclaimed IPs.

## What the lab found

The lab's checker ignored IPs. `load.ip_reuses_per_second` now passes IPs between VMs, and `wrong_owners` judges what racks are told. With that workload 0.4 has a wrong answer in 16 of 200 seeds of `--focus on_demand`,
and in 6 and 7 of 10 seeds of the two saved scenarios `reused-ips-*`. The first version of this design had one in about 1 of 1,000:

| cause | change |
|---|---|
| A switch answered from the former owner's binding although it had the new address. That was *older* by its claim time: a managed VM's is its rack's wall clock, which may be behind fabric time | no answer relies on that order. A request for an IP with a second record goes to the owner |
| The new owner's claim had expired while the former one could not be verified, so the binding stayed, and the first routed packet followed it | between two live claims, packets wait for the search |
| On demand, a new address in the switch's own rack did not fetch the binding of its IP, so nothing replaced that | it looks the IP up: one more key per creation in a partial table |
| A routed query made a switch join a subnet that it should have had | `returning_tenant_lacks_other_subnets`, which a tester (a model) found at the same time |
| The checker missed a correction in the owner's own rack, and took a VM's own broadcast, delayed by a partition, for an announcement | these were its mistakes. The second is now counted as `announcement_delayed_by_fault`, and needs a fault |

With `--ip-reuse --routing` at 047acc49, when the checker still excused that second without a fault:

| seeds | `wrong_owners` | other failures |
|---|---|---|
| 10,000 from 49000000 | 0 | none |
| 10,000 from 49100000, `--focus on_demand` | 0 | 186 with missed deadlines only (0.4 has that rate: 6 and 6 of 500 seeds). In 49102235 a deleted unmanaged VM never aged out |

That seed is no matter of IPs. Its advertisement started in a whole table, and was acknowledged after the table had become partial. It then waited for its lookup, but only tasks that *started* unresolved were resumed,
and an address with a task is not aged. The acknowledgement now registers the task (`table-reduced-during-advertisement.yaml`).
