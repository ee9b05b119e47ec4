# A switch logs what it must not step back from

## Problem

A switch stored only its drains. Four scripts on real processes had that cause, with the switch's disk intact in each:

| script | what the restarted switch had known |
|---|---|
| [`restarted_site_takes_older_location`](bugs/restarted-site-takes-older-location.md) | moves that its reflector had not committed |
| [`paused_rack_revives_removed_subnet`](bugs/paused-rack-revives-removed-subnet.md), [`late_restore_revives_removed_subnet`](bugs/late-restore-revives-removed-subnet.md) | a removal that it had confirmed |
| [`restart_of_all_nodes_revives_expired_rack`](bugs/restart-of-all-nodes-revives-expired-rack.md) | that a rack had expired |

## Design

One file of 48-byte entries, which a child process appends to (`internal/sys/recordlog`). Nothing waits for it, and a damaged entry costs only itself and the tombstones of addresses before it.

| entry | written | after a start |
|---|---|---|
| an address that has moved or is withdrawn, and [its successor](bugs/record-log-withdraws-reattached-vm.md) | at each change and join, without a sync. A rewrite drops those below the watermark | a *floor*: it replaces an older record of that address in an answer, while the reflector's mesh is incomplete. The reflector gets it as a copy |
| the removal of a network or subnet | with a sync | it is in the table from the first session on, [unless 0.4 has run since](bugs/record-log-deletes-subnet-after-rollback.md) |
| the mark of an expired rack | with a sync | it is uploaded as a running switch's is. A reflector takes it only for a link without a record |

A floor adds no address, and [replaces no tombstone by a location](bugs/floor-replaces-tombstone.md), so it revives none. It needs both a higher version and a claim that is not earlier, so a later VM with that MAC wins without any clock or watermark.

## What failed

**Floors that are never offered.** My first version replaced every older record, and told nobody. 400 dense seeds from 930100000 had 11 wrong answers instead of 1, and `restore_undoes_later_changes` failed.
When every other copy is lost, a reflector with a complete mesh takes no copy. The switch then kept a location that no other node had, and hid the record from the rack's switch, which would have timed it out.
With the present rule those seeds have the same 1 wrong answer as before, and 8 missed deadlines instead of 9. Another 400 from 930200000 have equal verdicts.

**A write per batch through the scheduler.** 120 switches on 4 cores, 400 moves/s, about 300 entries a second per switch, files on a tmpfs. The host's speed varied, so the reflectors of each run are the yardstick:

| | switches, cores | reflectors, cores | ratio |
|---|---|---|---|
| no log | 1.23, 1.07, 1.01, 1.13, 0.91 | 0.72, 0.65, 0.61, 0.71, 0.59 | 1.54 to 1.71 |
| `os.File.Write` | 1.32, 1.37, 1.40 | 0.59, 0.58, 0.62 | 2.24 to 2.37 |
| a raw system call on a tmpfs | 1.03, 0.86 | 0.64, 0.60 | 1.61, 1.44, and 2% of all samples in a profile |

Each ordinary system call wakes the runtime's monitor thread. A write to a tmpfs cannot stall, so it bypasses the scheduler. **On a disk the cost remains:** about 3 ms of CPU a second per switch, or a third more, which matters only with hundreds on one machine.

| other option | why not |
|---|---|
| a mapped file | no system call, but a page fault on a stalled disk would stop the loop and BFD |
| a write every second | a switch and its reflector that crash together lose the same changes |
| only the changes that a reflector has not sent yet | its own reflector has sent a change up to 500 ms before it commits it |
| a sync per batch | 0.2 ms, p99 3.3 ms, and 0.1 ms of CPU on this VM's disk. That is 36,000 syncs a second for 1,500 switches, and closes nothing unless each move waits for it |
| one stored time, and no service until a reflector has reached it | a site that restarts in a partition would forward nothing until the heal |
| a removal that awaits every rack | blocks on any dead one |
| a rack that distrusts its definitions after a pause | a rack that is cut off cannot tell that from the loss of every router |

**At 10,000 moves/s the log overloaded the machine,** which those runs had not shown. Its buffer was dropped after each batch of over 4 KiB, and grew again. A rewrite read the whole file into new memory and sorted it, on the switch's only thread.
And all 1,500 switches reached the first 1 MiB together, so their rewrites took over 8 cores. The first 20 s of `scenarios/capacity.yaml` with its two link faults, on 32 cores at `nice` 4, one run per row, in this order:

| build | late moves | other violations | move p50 / p99, ms | cores | other work |
|---|---|---|---|---|---|
| c6e070f3 | 213,888 | 374, and final mismatches | 5,167 / 22,631 | 28.1 | up to 3 cores |
| 0.4 | 96,502 | 0 | 729 / 5,569 | 25.9 | some |
| the buffer stays, and a rewrite is one backward pass | 139,214 | 404 | 1,526 / 6,932 | 29.0 | 1.6 cores |
| 0.4 | 4,921 | 0 | 303 / 1,562 | 28.1 | none |
| no log | 0 | 0 | 221 / 311 | 26.5 | none |
| a rewrite works in chunks of 24 KiB, at three times the size plus a random 4 to 12 MiB | 7,188 | 6 | 261 / 1,631 | 28.0 | tests, in the start |
| the same | 877 | 0 | 258 / 771 | 27.8 | none |

`BenchmarkAppend`, three alternating runs: 710 to 770 ns and 675 bytes of garbage per entry before, and 170 to 280 ns and 20 to 28 bytes now. The log still takes 2.3 cores there, half of that for the pages of the tmpfs.

The file takes 48 bytes per entry, for up to three times the addresses that have changed since the watermark, plus 12 MiB.

The explorer has a switch of its own, so it does not run the floors. Before they landed, 1,400 further seeds (aging, routing, on demand, recovery) and 300 dense ones with routing had no wrong answer, with every log kept, and each of their 7 missed deadlines also without the log.

After the fixes of the stale tombstone, the rollback and the switch's own mark, 800 seeds from 981000000 with routing (300 dense, 200 on demand, 300 recovery) had no wrong answer, and 13 missed deadlines instead of 12.
The scenario of the further one, dense 981000152, fails under 3 of 30 seeds, and under 2 before.

## The rules for disks

The first version broke several of [those](disk-rules.md), and two scripts showed it.

| rule | before | now |
|---|---|---|
| no disk call blocks an exit | a goroutine wrote | a child process makes every access, by the code of the VM store's. It costs 2 MB of private memory and 2 ms of initialization. A tmpfs cannot stall, so a lab has none |
| each wait has a timeout | a start waited for the read | it starts without the log after 10 s. The entries stay in the file |
| a file is not known by its name or size | the size, before a synced entry | the inode and the size, also every 10 s once the log has entries, and at the exit. Appends leave no hole, so a truncation cannot restore the size |
| a suspect store is rewritten from memory | from the damaged file | removals and marks are in memory, 48 bytes each. Addresses come from the open descriptor, which outlasts a deletion, and from a file that has taken its name, as after a late mount |
| the only good copy is not overwritten | any read error blocked the rewrite for good | only if the start could not read the file either |
| read is not synced | | a file with removals or marks is synced at the first verification. After a failed sync it has the mark of damage, and is rewritten |
| damage is no shorter history | entries beyond 4 MiB of backlog were dropped, so a tombstone could outlast its successor | the next write also drops every tombstone |
| the same | a damaged entry, or a write to a full disk, could hide the successor of a tombstone. A tester (a model) saw that by reading | a tombstone before any damage is dropped. A failed write extends the file by one byte, which needs no block, and reads as damage. A stalled or read-only disk takes no such mark |

The first draft rewrote at the start. The watermark is unknown then, so a switch that restarts often never dropped an address; an existing test showed that. The second rewrote at the first verification, and so [stopped the log on a full disk](bugs/restart-on-full-disk-stops-record-log.md).
Writes through `io_uring` or AIO would need no process, but the kernel awaits those at an exit too.

## What remains

- A file that is deleted in the 10 s before a kill is lost, like a disk. Bytes that are overwritten in place are noticed only at a start, unless a rewrite comes first.
- A power loss takes the moves of the last 30 s or so, and a crash those of one step.
- If the newer location is lost on every reflector and the mesh is complete, the switch takes the older one until the rack announces the VM. That is most of the simulator's cases:
  the checker's exemption for them fell only from 21,141 to 19,633 in 400 dense seeds, so it is not narrowed.
- A fill is logged by the pass that follows it, which takes 0.25 s per million addresses.
- A switch that was stopped while an expired rack returned has an outdated mark. If every reflector then restarts while that rack's switches are absent, the rack shows as expired until one returns.
- If the switches of a rack lose their disks together with every reflector, a rack that has missed a removal returns the subnet. **No design can tell** that from a subnet that was never removed.
- [`restore_revives_vm_of_dead_switch`](bugs/restore-revives-vm-of-dead-switch.md) still fails.
