# Recovery after every current table is lost

The rules below on suspect records are those of 0.3. [Evidence](collection-evidence.md) has replaced them.

## Problem

At 6121bdd, 69 of 24,000 `dense` seeds had a wrong answer, and about 40 of those had one cause. Every reflector has an empty or old disk, and some switch states a floor. No table is verified beyond it,
so each old record may be one whose tombstone was collected. Reflectors discard such records and switches withhold them. Only the racks still know which are live.

A copy of the checker that printed the state of the VM's rack showed one pattern in most of them: all its switches had restarted. They raised their links only after their first table, and advertised the VM 3 to 50 ms after the first answer.

## Options

| option | result |
|---|---|
| Keep suspect records, and let each current table answer them with a tombstone | Not built. It would replace the discard, the sweep and the withholding. But a round must then push before it pulls, at every hop, and a switch that has left the tenant segment can judge nothing. Deleted addresses would return although a reachable node knows of the collection |
| A filter of the collected keys, which travels with the floor | Not built. At a size that helps, it is a longer retention |
| Raise the floor only when many tombstones are due | Rejected. The simulator would stop collecting, and the defect would stay |
| **A restarted switch learns before it answers the marker** | Chosen. Of 47 saved seeds that still failed before it, 15 failed after it. A change of timing also moves seeds: an unrelated rebase had taken 85 to 70 |

A reflector sets `NeedsRoutes` only if it knows a floor and no connected reflector is verified beyond it. So a first start, and any restart with one current disk, are unchanged.

- **First attempt:** the early link had the rank of any switch without a reflector. Racks then sent on a switch without a table, and 98 of 100 seeds of one scenario had `late_failovers`. It now has the lowest rank.
- **The wait** is a timing assumption, because a rack does not say when it has announced everything. With 750 ms, and the rule for timeouts below, 391 of 4,000 `dense` seeds failed in some way, against 369 of the same seeds before.
  It is now 375 ms, and that was not compared on the same seeds. A rack with thousands of VMs needs longer, and the rest then arrive after the first answer, as before.

## Timeouts

A stay of an unmanaged VM can have several numbers, and a timeout withdraws only the one that its switch knows. After a loss of history an absent switch may hold a higher one, which brings the deleted address back.

| rule | `deleted-address-returns.yaml` under 100 seeds |
|---|---|
| no timeout while a known sibling is unheard | 5 wrong: attachments are not stored, so the sibling was unknown |
| the rack also reports its number of switches | 2 wrong: the holder was no sibling |
| a tombstone with the time of the VM's last frame | not built: a step of fabric time would put it above a later stay |
| **no timeout of a record from before the loss, until every switch is heard** | 0 wrong |

The price is that such an address of a deleted unmanaged VM stays while any switch is absent, for at most an hour. The first start of a fabric looks like a loss, so the rule is limited to numbers from before the reflector began to serve.
The sweep of a switch that is behind waits for the same evidence.

## Smaller holes in the floor

| defect | seeds | fix |
|---|---|---|
| A reflector that has lost a record counts its mobility from zero. The sweep took the switch's own copy for a newer one, removed it and added the reflector's | 7 of 24,000 `dense` | replace it without a removal |
| A switch can probe before the rack's end of a link is up. The answer reused the number of a collected tombstone, which a paused switch still held, for good | 2 of 100 of one scenario | the rack marks its numbers when it loses its links, and the sweep replaces such tombstones |
| A rack repeated an earlier deletion after the last was collected. That tombstone made the key known, so a stream behind the floor restored the stays in between | 1 seed | a tombstone vouches for nothing. The explorer now has the event, and finds it in 53 steps |
| An unacknowledged route was resent under a new lease after its VM's tombstone was collected | 1 of 20,000 `dense` | abandon it at the floor. A reflector's floor can still be ahead of what its stream has delivered |
