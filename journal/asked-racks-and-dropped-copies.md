# Three gaps between a rule and its witness

## Problem

Fresh seeds had left two wrong answers and one late move without a cause. Each rule below relied on a node that, in one state, did not do its part.

## A rack that is asked through a starting switch

Dense seed 2096 shrinks to three faults. Both reflectors lose their disks, which leaves a gap. Later one of them returns with a disk from before that, while the switches of two racks restart.
Its old records go to their racks for a decision. But no reflector had established its clock, so the restarted switches had no fabric time and kept their links down, and they wait for that decision.

- A rack whose links the reflector knew as down counted as absent, so its deleted addresses returned after 500 ms.
- A rack whose links were still up in the records of the switches' earlier processes counted as answering. It "denied" every record after 1.5 s, without having been asked. That lost nothing in this seed, because the other reflector had the live ones.

The same deadlock had been solved for a lost table, by markers that need routes. Those are sent only while no reflector in reach is verified.
Now an inquiry does the same: the reflector that sends one to a switch establishes its clock, and a starting switch that is asked about its own rack follows that clock and learns.

| change, in this order | shrunk seed, wrong | `open/deleted-address-returns-at-restarted-switch`, wrong |
|---|---|---|
| none | 9 of 16 | 9 of 16 |
| the switch learns once it is asked | 9 of 16 | 8 of 16 |
| the reflector establishes its clock | 12 of 30 | 10 of 30 |
| the switch polls that clock | 0 of 30 | 0 of 30 |

The first guess was the known case of a rack without a witness. Its proof assumes that the rack has no link whatever the nodes do, and here the nodes withheld the link.
Not built: to store the racks' answers on disk, or to count only an explicit RackDenial. The second would remove the inference from a link's record, at the cost of repeated inquiries.

## A table that becomes on demand

`--focus on_demand --seed 640300263`. A switch drops the records that it has inherited from its whole table, once every reflector has them. Every reflector then restarts from an old disk,
and the next lookup returns an earlier location than the switch has held. Leaving a tenant segment has the same risk, and keeps the last table as a copy. The drop had taken over only the first half of that rule.

| option | result |
|---|---|
| never drop | deletes a mechanism, but keeps 4,096 keys per large tenant segment in the filter of every session after a cold start. Rejected by that estimate |
| use the dropped record as a lower bound of the lookup | the reflectors take no copy after their recovery, so a record whose tombstone they have lost would stay for ever. Rejected by reasoning |
| keep it as a left table, and offer that beside the partial one | 17 of 60 seeds lost addresses: a later offer of a tenant segment replaces the earlier one |
| offer and answer with the union of both (chosen) | 0 of 60 wrong, against 19 |

A partial join now keeps the left tables too, until the table is whole or the watermark passes them. The cost is about `lookup_threshold` records per tenant segment, for one retention.

## A link that was new while a sibling served

`open/timeout-arrives-after-rack-returns` had one late move in 2 of 30 timing streams. A switch raised its link at the lowest rank, without a table, and ignored the announcements that its sibling accepted.
The sibling restarted, and the reflectors lost the address. When the first switch got its table, the rack had forgotten that its link was new, because it had had an active link since. So it announced only recent VMs.

A link now stays new until it leaves the lowest rank: 0 of 40 streams. The alternative, a request by the switch at its first table, would announce every VM twice in the restart of a site.

## Seeds of kinds that have a proof

| seed | kind |
|---|---|
| dense 530001983 (`open/reflector-serves-without-copy-of-restarted-peer`), 640001379, 646000653, 646004521, 648002132 | [a rack denies a VM that has moved](indistinguishable-histories.md#a-rack-denies-a-vm-that-has-moved) to a rack without a link. The only record is from an old disk |
| dense 640001472, 646001808, 648002191; dense with routing 640100058 | [a deleted address whose rack has no witness](indistinguishable-histories.md#a-deleted-address-whose-rack-has-no-witness): the rack's switches are down or cut off, or its only link is down. In 648002191 and 640100058 a switch of the rack runs, and why it has no answer of its rack was not checked |

The checker excuses the first kind if the disk is old, by item 7. It counts these seeds because the reflector restarts once more, with that same disk kept, before it has committed anything. The checker was left as it is.

`--focus on_demand --routing --seed 7700161` was an error of the checker, which e49ca1af removed: it did not count a subnet's bindings towards the threshold. With that line reverted, the seed fails again.

## Not fixed: a join waits for a denial

`open/discarded-disk-serves-before-the-rack-announces` is late in 8 of 30 streams. A serving reflector finds its disk old, and a join waits 1.6 s, because a rack's denial takes 1.5 s and the deadline of a move is 1 s.
In stream 7 the joined tenant segment has no record that needs a denial, so serving each tenant segment after its own decisions would pass it. That needs markers and Readiness per tenant segment, and was not built.

The late join of `open/deletion-with-revision-1` (4 of 30 streams) has the same order of events in stream 0: a skipped reflector returns with an old disk 0.5 s before the join, and decides for 2 s. That is read from the logs alone.

## Fresh seeds

Each cell has the seeds run, those with a wrong answer, and those with missed deadlines only. Each distribution starts 100,000 seeds after the one above it, from the column's first seed.

| distribution | d48af563, from 640000000 | 760e2b08, with these fixes, from 646000000 |
|---|---|---|
| `dense` | 3,200; 2; 97 | 4,800; 3; 127 (2.6%) |
| `dense` with routing | 400; 3; 8 | 600; 0; 7 |
| `recovery` | 500; 0; 0 | 750; 0; 0 |
| `on_demand` | 500; 1; 1 | 750; 0; 2 |
| `fills` | 500; 0; 0 | 750; 0; 0 |
| `saturation` | 500; 0; 1 | 750; 0; 0 |
| `timers` | 500; 0; 6 | 750; 0; 2 |
| `split` | 500; 0; 0 | 750; 0; 0 |
| `aging` | 500; 0; 0 | 750; 0; 1 |
| `extreme` | 500; 0; 1 | 750; 0; 1 |
| `loss` | 500; 0; 1 | 750; 0; 3 |
| `paths` | 500; 0; 0 | 750; 0; 1 |
| `regions` | 500; 0; 1 | 750; 0; 4 |
| `on_demand` with routing | 150; 4; 1 | 300; 11; 1 |
| default with routing | 500; 0; 0 | 750; 0; 0 |
| `large` | 20; 0; 0 | 40; 0; 1 |
| default | 4,000; 0; 2 | 6,000; 0; 1 |

The dense rate has not fallen: it consists of the two kinds above, which these fixes do not touch. Two builds in between had no wrong answer in 2,000 dense seeds from 642000000 and 644000000.

The routed wrong answers, apart from 640100058 and 640100215, are drops for [a sender without a record](routing-isolation.md#a-sender-without-a-record). With `import: on_demand` that was frequent, 11 of 300 seeds, because every VM that moved in during an isolation was one.
A print at that check confirmed it for 7 of the 11; the others have the same drop reason.
In 640100215 both reflectors lose their disks and the last switch with the networks is killed. The simulator restores the networks only at a reflector's start, so no switch routes for 8 s.

At f7a91229, where a cut-off switch asks other switches for the sender, from 648000000:

| distribution | seeds | wrong | late |
|---|---|---|---|
| `dense` | 2,200 | 2, in the table above | 60 (2.7%) |
| `dense` with routing | 300 | 0 | 6 |
| `on_demand` with routing | 150 | 1: 649300128, a routed drop at a cut-off switch | 2 |
| default; with routing | 3,000; 250 | 0 | 0 |
| `recovery`, `on_demand` | 500 each | 0 | 0, 1 |
| each of the nine other focuses; `large` | 250; 20 | 0 | 5 in all; 0 |

## Mutants

All 126 are caught, 54 of them on builds shortly before 760e2b08. `relay-keeps-a-date-from-before-a-step-back` survived at first: its test was one timing stream of a saved scenario, and the timing had shifted. It now has a unit test.

## A lead

`rejectAnnouncement` counts a conflict only after the first round of probes. By reading, a managed duplicate that its rack reclaims in the inquiry round escapes the backoff. `TestOneMACAliveOnTwoRacks/managed` is at its limit of 20 changes,
and one experiment with other timing gave 22. The candidate, `current.round != 0`, was [tried only on these tests](review-of-checker-and-tests.md#second-review-the-changes-since-d48af563).
