# Timeouts without holds

## Problem

One stay of an unmanaged VM can have several numbers, and a timeout withdrew only the one that its switch knew. An absent node with a higher one brought the deleted address back.
0.3 had three repairs, which all guessed whether such a node exists: no aging while the mesh is incomplete after a switch was unheard, none after a loss of history, and a reflector that withdrew a returning copy by its age.

They left eight expected failures and `dense` seed 110008121. With one reflector down and one switch restarted, a rack stopped aging for good (`k19_no_aging_without_reflector`).
With 96 reflectors one is usually absent. The third repair had itself withdrawn live addresses in three scripts.

## Decision

The node that knows says it, and nobody guesses. All three repairs are gone.

- **A rack dates the end of a stay.** The tombstone takes that time, so it covers every number of the stay.
- **A rack without links gets no tombstone.** Its switches mark their attachments, and every node presents its addresses as timed out. A higher number that arrives later is expired too,
  and the rack's return is one record that no late timeout can follow.

| wrong answers in 12 timing streams | with the holds | the view, without holds or date | both |
|---|---|---|---|
| `earlier-location-after-timeout` | 12 | 12 | 0 |
| `second-stay-returns-after-timeout` (seed 110008121) | 12 | 12 | 0 |
| `timeout-arrives-after-rack-returns` | 1 | 0 | 0 |
| `higher-number-precedes-timeout-in-mesh` | 0, and 2 in 0.3 | 0 | 0 |

With both, the four pass 30 streams. The view fixes the three `*_revives_timed_out_address` scripts, and also `restored_vm_overrides_move_in_partition`: without a tombstone the restored VM makes no new claim.

## The date

| option | verdict |
|---|---|
| The switch subtracts the silence's duration from its own time | No. The duration is a lower bound, so the result is an upper bound of the departure, and may follow the next stay |
| The time of the detach, less 200 ms, as in the prototype | No. A migrated guest claims its new rack before its old port is detached. Across a partition, the timeout would withdraw the running VM |
| The last frame, with a margin of 200 ms | Built first, and passed every scenario. But `TestAbandonedClaimOnAnAbsentReflectorDoesNotOutliveTimeout` has a stay of 50 ms, whose claim the margin left uncovered. Nor is 200 ms safe: a rack keeps its higher time after a step back of up to 1 s |
| **The last frame, by the lower of two clocks** | Chosen. The rack's time at the departure is right across a step forward, and the switch's conversion, with the error bounds of a claim, across a step back. A VM without a port is present until its deletion, so up to 200 ms after its last frame is safe too, and covers a claim by that very frame |
| A longer `Silence` option | No. 0.3 drops such a datagram. It ignores a payload, so the date travels there, with no negotiation |

`lost-history.md` had rejected a dated tombstone, because a forward step of fabric time puts it above a later stay. The rack therefore converts it once, when the silence starts.

What remains undated: a rack process of 0.3, one that has restarted since the departure, a claim by a guest's very last frame, and one within the clocks' error of a deletion.
If an absent node alone holds such a claim, the address returns for one more timeout, and frames for it reach a rack that drops them. A hold would stop the aging of every address to prevent that.

## The view

| option | verdict |
|---|---|
| Each node times the rack itself | No. A reflector has no `address_timeout`, every restart would show the addresses again, and a cut-off switch needs a rule to freeze |
| A time per rack, below which claims are hidden | No. Each VM would need a new version at the return, and a raised revision outranks a move behind a partition |
| **A mark on the attachment** | Chosen. It is one bit, and a cut-off switch receives none, so its view is frozen without a rule |

The latest attachment decides. "Any link has the mark" fails when a marked switch dies, and the rack returns and fails again on its sibling.

Two things that tombstones did had to be rebuilt:

- **Deleted VMs at the rack's return.** They would be visible for another timeout. The switch asks the rack for each address, without probing a guest, and withdraws those that it does not host. They are visible for that exchange.
- **A reused MAC with a lower number.** A tombstone is collected, and an expired record is not. `late_deletion_withdraws_recreated_vm` and `late_deletion_crosses_mesh_partition` failed with the first version, because the new guest was superseded.
  The switch now offers it the record's number. Translating the number in the switch alone was rejected: the VM's next migration would start below it.

The checker is unchanged. It follows the forwarding tables, and frames for an expired address go to its rack, as they do after a timeout.

**Costs.** A dead rack's records stay in memory until it returns or is retired. After a restart of every node they are visible for one more timeout, because no disk holds attachments.

## Three later fixes

| case | cause | fix | wrong of 30 streams, before and after |
|---|---|---|---|
| `timeout-precedes-the-address-timeout` | A cut-off switch kept a frozen view of an expiry that had ended 3.5 s earlier. When its own link returned, it at once withdrew a VM that had left 1.35 s ago | Only a current view counts as an expiry that has just ended | 30, 0 |
| `earlier-location-after-timeout`, seed 46 | An old disk brought back a managed VM's first location. It timed out while the rack's retained deletion waited for its repetition, and a switch's copy of the second location then outranked that tombstone | A query for a deleted VM repeats the deletion, and the rack confirms no idle time while that is pending. The repetition alone changed nothing, because it was pending already | 4 of 8, 0 |
| `reflector_restart_revives_expired_rack` | No disk has the mark, and its only writer was stopped | The other switches upload it, for a configured link that has no record | the script passes |

The mark is not stored, because old disks from the time of an expiry would hide a rack that has returned. A switch's copy can do that only if the switch was cut off at the return, and the rack's switches are out of reach.
After a restart of every reflector and switch at once the addresses are visible, as those of any rack whose switches have stopped.
