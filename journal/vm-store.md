# One store for the VMs of a rack process

[disk-rules.md](disk-rules.md) has the later changes to the format, and to the repair of a file.

## Problem

0.3 kept a rack's VMs in four kinds of file in two directories: one file per VM in `ADMIN_SOCKET.vms`, `configured.stays`, empty markers for a full disk, and synced copies in `FILE.vms`.
Each kind repaired a fault of the one before, and seven cases stayed open:

| case | cause |
|---|---|
| a reboot forgets a `durable` VM | its only file is in `/run` |
| another `admin` starts with no VM, and undoing the edit reconnects a deleted one | the socket names the directory |
| a redeployment leaves a migrated VM of `vms` in no rack; a reboot restores a deleted file; an outdated copy supersedes a returned VM | two copies with different lifetimes |
| SIGTERM waits for a stalled disk; calls queue behind it without a bound | the process writes from the calling thread |

## Rule

One store in `data_dir` has one record per VM. A call commits its change before it takes effect, or fails within 2 s and changes nothing. A change that the rack makes by itself is written afterwards, until that succeeds.
A VM of `vms` has the same record as any other, and "the store remembers the import" is just that the record of a departed VM stays while its entry does.

## Options for the format

Only the last was built; the others were rejected by reasoning.

| option | why not |
|---|---|
| a synced file per VM | 100,000 configured VMs are 100,000 files and syncs. A full disk refuses the temporary file, which is where the markers came from |
| Pebble, as in a reflector | it needs free space for each flush, treats a failed log write as fatal, and writes from its own threads |
| bbolt | it grows its file on demand, a commit cannot be abandoned halfway, and its sync runs in this process |
| a log in two alternating files | the loss of the current file silently returns to an older state, which revives deleted VMs. 0.3 survived the loss of either copy |
| **a log in two mirrored files with reserved space** | |

The mirror does three jobs with one mechanism:

- **Redundancy.** Either file alone restores everything but, at worst, a damaged last frame of the second.
- **A call that fails changes nothing.** With one file, a write that stalls in `fdatasync` is already in the page cache, so a process that is killed after the call has failed reads the change.
  Here a frame counts only once it is in the second file, and a request that has timed out during the first write is dropped before that. What remains is a stall that begins between the two writes and outlasts the process.
  No protocol removes that: the caller must be answered while the outcome of the last write is unknown. If the process lives, its next frame reverts the change.
- **Compaction without free space.** A snapshot overwrites one file while the other is complete.

A commit costs two syncs: 1.0 ms on an idle ext4 disk (`BenchmarkCommit`). 0.3 synced no attach. Concurrent calls share one frame.

Lost against 0.3: on a full copy-on-write file system, an overwrite needs space too, so a `detach` fails where 0.3 unlinked the file. It changes nothing then. No such file system was available for a test.

## A child process writes

A goroutine is not enough for "the exit does not wait". A thread in `fsync`, or in a write to a frozen file system, is uninterruptible, so its process can be neither reaped nor replaced by `execve`.
`io_uring` workers are threads of the process, and `exit_aio` waits for a pending request, so neither was tried. The child is the same executable, opens the file for each operation, and holds `flock` meanwhile, which orders an orphan's last write before the next process's first.
That first write is always a snapshot of a higher generation, so it outranks whatever the orphan has completed.

## The default directory

It must work with files and units of 0.3, so no key can be required. It cannot depend on `admin`, nor on the name of the configuration file, which changes with it when a node is renamed.
Several processes share a configuration directory, so it is named after `listen`. An inventory renders `data_dir` explicitly, because a redeployment empties the state directory and keeps the configuration directory.

So an upgraded fabric changes its `data_dir` once, and an edit of `listen` changes the default. Refusing both while VMs exist would block every upgrade. Instead the two old directories each hold a file that names the store, and a start moves it.
A location file has its own path, so that a copied configuration directory does not take the original's store.

## Cost at a start

A lab's rack processes have no agent, so their start is unchanged. Outside a lab, with 200,000 VMs in `vms` on 4 cores of a busy machine, three alternating runs each, in seconds:

| | first start | restart | exit | disk |
|---|---|---|---|---|
| 0.3 | 8.3, 8.8, 7.5 | 9.5, 10.0, 7.2 | 1.4 to 1.9 | 57 MB |
| the store | 10.5, 10.9, 8.8 | 9.7, 10.6, 8.8 | 0.1 to 0.3 | 144 MB, with the reserve |

Only the first start waits for a write. The peak memory is 640 to 730 MB for both. Three changes were made on the way:

| change | gain |
|---|---|
| a restart encodes only the records that differ | 0.7 to 2.4 s above 0.3 before, 0.4 to 1.1 s after |
| `fallocate` instead of writing zeros | the flush of 200,000 records takes 0.4 to 0.5 s instead of 0.9 to 1.9 s. A commit was expected to become slower, by the metadata of a first write, and did not |
| one `PutAll` instead of a `Put` per VM | not measurable in this noise. 200,000 calls of `Put` took 0.7 to 1.1 s beside the writer |

## The lifecycle model

The model had a stand-in for the saved state, which could lose nothing. It now calls the real agent, whose goroutines run in a `testing/synctest` bubble, with the model as their event loop.
The alternative, a rewrite of the agent as a state machine without goroutines, was not tried. A seed takes about 0.3 s instead of 0.16 s.

The first 3,000 seeds had 4 failures:

- **3 were a bug that the design of 0.3 had too.** A superseded port is activated, and its rack adopts the table's higher number afterwards. If that is not saved, the next process meets its own claim as a later stay, and a silent guest stays `superseded`.
  No store can prevent that, because the number arrives after the call. A restored VM now recognizes a version of its own rack that has the time of its claim. Ignoring the time would let an old copy of a store revive a deleted VM.
- 1 was the model's: an activation by RARP is also lost by a crash within the second after a disk fault, before the write is repeated. The guest's next frame restores it.

One later seed hung: the exit waited for a mutex, during which the clock of a bubble stands still. It now waits on a channel. Then the seeds 201,000 to 210,999 passed.

Another 10,000 seeds had 2 failures, each a restart on a read-only disk, with different causes:

- **7305073: the record saved in advance was not the activation's.** The agent predicted a superseded port's revision with the rule of an attach, so it lacked the mark of a reclaim. The second write adds that, and it had failed.
  The restored port then yielded to an earlier claim with a higher number. The prediction now runs the activation's own function on a copy, which also gives it the number of an unanswered deletion.
- **7305439: a first frame was taken for an arrival.** A rack assumes that a guest stays for 100 ms after it arrives. A restored inactive port is activated by any frame, although its guest may have run there for long.
  That guest left 20 ms later, and its old rack's claim was the later one. Only RARP now carries the 100 ms. The price is one probe after such a restart.

## Two faults of the default directory

A tester (a model) found both.

- **The disk is full at the first start after an upgrade.** The store had no reserve, so each `detach` failed, which 0.3 accepted: its files were beside the admin socket. The fallback to that directory depended on `mkdir`, which can succeed on a full disk.
  It now depends on the first snapshot, and each start tries to move the store back. Asking `statfs` was rejected, because it knows neither a quota nor the size of the snapshot.
  If the socket's disk is full too, no log can be created, and calls fail without a change until there is space.
- **Two processes with one `listen`**, in two network namespaces, shared the directory. Its name now has the lowest rack ID too. Taking another name only if the lock is held would not do: started one after the other, each would drop the other's VMs as those of unknown racks.
  Racks change more often than `listen`, and a reboot can remove the only location file, so a new store also searches the directories that differ only in that ID.

## Wrong guesses

- No script was expected to depend on the state directory. Twelve deleted all of it to lose the reflectors' stores, and one then missed its VMs. No single directory survives that, a reboot, and yet not a redeployment, so they now delete only the reflectors' stores.
- A commit of an unchanged value returned without a write. `unsaved_activation_fails_wait` showed an activation whose predicted record was unchanged, and whose real one was not: it succeeded on a read-only disk. Each commit now writes.
