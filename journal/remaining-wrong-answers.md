# The remaining wrong answers and hangs of the core, one by one

Each known case was checked again. *Proof* means two histories with equal inputs, which need different outputs.

## Fixed

| case | fix |
|---|---|
| a node answers while a rack with a link still announces | [the end marker](end-marker.md) |
| dense 881000340 and 920001668: a deleted address returns | [reflectors remember denials](bugs/copy-of-old-disk-loses-its-evidence.md) |
| dense 1051002229: the same, with every disk intact | [no copy of a late change](bugs/late-change-is-copied-behind-the-watermark.md) |
| dense 660003519: a starting switch applies an expiry while it is cut off | [it defers its input](bugs/final-campaign.md#a-starting-switch-applies-an-expiry-while-it-is-cut-off) |
| a one-way link is used after an outage | [its reports count after 5 s](bugs/one-way-link-after-outage-is-used.md) |
| a restarted switch forgets the moves of a fill | [they are logged](bugs/filled-move-is-undone-by-restart.md) |

## With a proof

| case | history A | history B |
|---|---|---|
| [A rack denies a VM that has moved](indistinguishable-histories.md#a-rack-denies-a-vm-that-has-moved): dense 881000226, 960100806, 660002231, 660005040, 971001038, and 881200407 with routing. In each, the VM's present rack or its switches are out of reach until after the answer | the VM lives in that rack | it was deleted there, and its tombstone is collected. A wait of 3 s for such racks [repaired none of the first four, nor the last](end-marker.md#what-failed) |
| [A deleted address has no witness](indistinguishable-histories.md#a-deleted-address-whose-rack-has-no-witness): dense 881001324. A print shows that the disk's span lies in a gap of the only running switch, and the rack has no link | the old disk has the only copy | the VM was deleted |
| [A restarted node skips the far side of a partition](unavoidable-violations.md) | that side has acknowledged an address | it is dead |
| [Every node restarts with a wrong wall clock](indistinguishable-histories.md#every-node-has-lost-fabric-time). A time in the VM store would bound the error from one side only | the outage took a second | it took an hour, with clocks an hour behind, and absent nodes saw a move |
| Two moves of an unmanaged VM within a clock's error | the VM went to rack 1, then 2 | the reverse, with the errors exchanged. Only the probe that follows tells them apart |
| [A restore keeps a deleted VM of a dead switch](bugs/restore-revives-vm-of-dead-switch.md) | the VM runs behind a switch that is cut off | it was deleted. The other switches' logs have dropped the tombstone in both |
| [A switch gets only the detach](bugs/record-log-withdraws-reattached-vm.md) | the VM was attached again beyond the partition | it stays deleted. The log's tombstone is then right, and the reflector's record a deleted address. A switch that has not restarted does the same |
| [A slow link against a one-way failure](indistinguishable-histories.md#a-slow-link-against-a-one-way-failure) | the link has 547 ms of delay | it is a blackhole |
| A third party's broadcast arrives twice after 200 ms of delay | the underlay has delayed a copy | the host has sent two equal frames. VXLAN has no identifier |
| [A gateway lags by over 20 s](bugs/delayed-session-reverts-move.md) | its speaker's UPDATE is still on its way | the host has returned, the speaker has merged the advertisement with its withdrawal, and the writer has lost its session. A record does not name its writer |
| [Every reflector has lost its table, and one stays away](waits.md) | it returns with the only copy of a VM whose rack has no link | it is dead. Any bound on the wait is a wrong answer in A |
| An absent reflector stops the collection | it returns with a record whose tombstone the others have | it is dead. Both waits end with `evpn retire` |

The first two proofs assume that a switch stores no whole tables.

## Others

| case | state |
|---|---|
| Every disk is old, and a join precedes the rack's route: `join-precedes-own-deletion`, dense 960101148 | open. [An attempt](old-disk-detection.md) repairs the scenario, and makes another fail in 1 of 30 streams |
| dense 660002443 and 648002191 | they pass in 30 and 10 timing streams, already before these changes. That is a shift of timing: they are of the row above, and of a deleted address that returns |
| `isolated_advertisements` in `earlier-stay-from-reflector-copy` | in none of 200 timing streams, against 13 of 1,000 in 0.4. The cause of that change is not traced |
| An expired rack returns with a restart of every node; a quarantine leaves other tenants `pending` | fixed before, by [the record log](switch-record-log.md) and by acknowledgements that exclude the tenant segment |
| [An undated timeout, after the loss of every log](bugs/undated-timeout-revives-address.md) | **no attempt.** It needs a new entry of the VM store |
| [A record that crashes switches](poison-record.md#not-covered) | **no attempt.** No such record is known, so a fix would have no test but a hook |
| `--focus on_demand --routing --seed 61000591` | **traced, no attempt.** While every reflector recovers, a routed frame waits for the lookup of an IP whose owner the table has in the switch's own rack. The queue overflows, and a partition that begins meanwhile makes those `isolated_drops` |

## Campaigns

The same fresh seeds from 1051000000. The second build also has other work on missed deadlines.

| distribution | seeds | c4f755eb: wrong, late only | with these fixes |
|---|---|---|---|
| `dense` | 2,500 | 3, 76 | 1, 76 |
| default | 3,000 | 0, 0 | 0, 0 |

Of the three, 1051002229 is fixed, and 1051002152 passes by timing: it is a join after old disks. 1051000460 remains: a reflector skips the far side of a partition that begins 0.34 s after its start, behind 50% loss.

Further seeds from 1052000000, with every fix: the 3,000 default ones have no violation. Of 2,500 `dense` ones, 87 are late, and 1052000264 has a wrong answer.
By its timeline, a deleted address returns while both switches of its rack are down. It is not traced further.

## Failing walks of the explorer

`-run Walks -walks 5000 -walk-seed 1` fails in five of its configurations, at the same walks before and after these fixes: `collection` 75, `scoped-chain` 98, `revisions` 105, `restore` 147 and `one-switch` 2545.
In each, a reflector serves an address that was deleted, from an old record that lies in a gap.

- In the first four the rack's switch has restarted, after which the model's rack gives no answer. That is the deleted address without a witness, although a real rack with a link would deny it.
- **2545 is a bug, and has had no attempt.** A running switch of the rack could deny the record, but the 500 ms for the answers end before the inquiry is delivered. So a late answer counts as an absence.
  The decision should follow a marker behind the inquiry, and not a time. No simulated or real run is known to show it.
