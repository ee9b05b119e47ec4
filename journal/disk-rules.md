# A disk holds what was confirmed, or the node says that it does not

## Problem

Testers (models) lost nothing in 92 rounds of power losses. They lost confirmed data by what an operator does next: a remount, a copy, a rollback, a restart. 18 scripts had five causes:
a returned disk was identified by a name or a size; damage read as a shorter history; read was taken for synced; a start deleted; and a restart was not checked.

## The VM store

The files keep their names and their frames, so 0.4 still reads them. Three things are new: an end mark after the last frame, a store ID in the snapshot, and padding to 16 bytes.

**Telling a damaged last frame from an uncommitted one.** Both leave a frame in the first file that the second lacks.

| option | result |
|---|---|
| take every valid frame of either file | a call that fails on a disk that was already stalled would take effect at the next start. That is the common case of a stall |
| look for the remains of the frame in the second file | misses a zeroed sector. It is kept for the files of 0.4, which have nothing better |
| a third write that seals the frame | a third sync per call, and a stall in it has the same doubt |
| an unsynced seal, trusted within one boot ID | a remount without a reboot loses the seal, and with it a confirmed frame |
| **each write ends with an end mark, which the next frame overwrites** | no further sync. The second file now says that it has no further frame, and anything else there is damage |

The mark also identifies the file. Each write passes the 16 bytes that it replaces, and the child process compares them on the descriptor that it writes to. A returned or rolled back disk therefore costs one snapshot, and the call succeeds.
An idle store checks the mark each second, and the checksum of the whole log at 1 MiB/s.

**A stall in the second write.** No protocol knows its outcome. The timeout now overwrites the frame's header in the first file with a revocation mark, which outranks the second file. That needs only the page cache to survive a restart.
It is not awaited, so the error says that the outcome is unknown.

**A repair** reads both files, writes the merged log over one that has its snapshot, and only then overwrites the other. Skipping that write when a file is complete is wrong: after a failed sync Linux keeps the pages, marked clean, so the file that reads as complete may not be on the disk.
It costs a third write at each start and after each error, in the background.

**An absent file system.** A rewrite below the mount point confirms calls that the next mount hides. If the process stops before that mount, nothing can find them again. So the store remembers its mount point, and calls fail until some file system is mounted there.
A new, empty disk is accepted. One with another store's ID is not overwritten. The lock is released while the disk fails, because it kept `umount` from working.

**Evidence outside `data_dir`.** The location files now have the mount point, the ID and the generation of the last move. A start refuses an unmounted disk, two emptied files, and an outdated copy whose successor is missing. A deleted directory still starts empty, with an error in the log: that is how a store is reset.
Recording each start's generation would also find a restored copy of the directory. That was left out, because restoring a copy is deliberate.

### What the model found

`TestStoreKeepsWhatItHasConfirmed` and a unit test found six faults in the first draft. The scripts passed with the last five present.

| seed | fault | change |
|---|---|---|
| below 200 | a power loss tore the revocation mark and the second file's header, each across two sectors | frames are padded, so a header is in one sector |
| 809 | the previous process's child wrote its first snapshot late, with another random ID | the creation mark has the ID |
| 1217 | a snapshot reached the disk without its end mark | no mark is needed while the other file has an older generation |
| 2819 | a `Flush` confirmed a record that the previous child then overwrote | the keys of the last and the staged frame count as unsaved until the first snapshot |
| 1008707 | the same after a revocation mark that was only in the page cache | after one, every key counts as unsaved |
| a unit test | two new stores had the same generation and offset, so one's end mark fitted the other | a process starts at a generation of its own |

### Costs in availability

A start fails where it used to continue with fewer VMs: with damage at the same frame of both files, or with a torn last frame beside a lost second file.
A rack process with a failing disk is no longer settled. It stays ready, because its VMs have their traffic, and a unit's start would wait a minute for that. Calls fail while its file system is unmounted.

## The reflector's store

**Which database is this?** A reopened one was accepted if its commit number was high enough. It must now end with a commit of this process, by number and metadata, and the numbers continue across a rewrite.
A random ID in a new key would not tell two states of one database apart. An earlier state is set aside in `corrupt/` and rewritten from memory.
The first version did that with any other database too, and so [discarded the disk of a late mount](bugs/late-mount-discards-reflector-store.md). To tell "earlier" from "never read", each process starts its numbers at the wall clock; the VM store does the same with its generations.
One process's numbers were not enough for [two starts before the mount](bugs/second-start-before-mount-discards-reflector-store.md), so the store keeps the numbers that each start has skipped.
After a mere write error the store is not rewritten whole: the reopening verifies every record, and Pebble writes the log that it has read to a new table file and a new manifest. A rewrite would need space that a full disk lacks.

Unlike a rack process, a reflector goes on below the mount point. A disk that it finds old at a start is a case that its recovery has anyway.

**Truncation.** A size does not show it, because the next write restores the size and leaves a hole. Each commit therefore reads back the last 128 bytes of the one before. That has no window, unlike a check before the write.
A table file is verified once as it is closed, and then by its modification time. Taking that time at the first periodic check missed damage right after a flush, in 2 of 10,000 seeds.
The first draft computed the checksum after `Write`, and hung the tests under the race detector: in that build Pebble's file layer scrambles the buffer, as its interface permits.

**Read is not synced.** The commit marker could tell whether the last commit was synced. One empty commit after each start is simpler, and the simulator runs it too.

**The name.** 0.4 and 0.5 store records that 0.3 takes for corruption, and 0.5 some that 0.4 does. Renaming the directory to `format-3` would be cleaner, but the manual and operators' scripts name `format-2/`.
Every release refuses a directory with a higher `format-N` entry, and parses `format-03` as 3. So that file is the guard, and a real `format-3` is still refused by 0.5.

## The drain file

A save compares the state with the file, not with a memory of it, so a restart rewrites a deleted or outdated one. A switch gains no periodic check; only a failed save has a timer.

## The quarantine file

On a full disk a crash could not be recorded, so a poisonous record crashed the reflector for ever. A tester (a model) saw that by reading. A reserve of 72 KiB, written at each start, now becomes the list when a new file has no space.
The write waits for at most 5 s. `TestCrashesAreRecordedOnFullDisk` shows it.

## Costs in time

300 attaches in sequence through the API, with two reflectors on 4 cores of a shared machine and ext4. Three alternating runs each, in ms:

| | attach, median | p99 | until `durable`, median | p99 |
|---|---|---|---|---|
| 0.4 | 5.2, 4.9, 5.1 | 6.7, 6.3, 6.2 | 6.1, 5.8, 5.9 | 9.1, 9.9, 10.4 |
| these rules | 5.2, 5.1, 4.9 | 21.7, 6.3, 6.0 | 6.0, 6.1, 5.6 | 24.1, 8.1, 7.8 |

Neither path has a further sync. The one high p99 did not repeat.

With 200,000 VMs in `vms`, a restart takes 7.3 s as before. Its peak memory was 1.2 GB instead of 0.7 GB while the repair fetched the files' reserve from the child; without the reserve it is 0.66 GB.

## The models

`TestStoreKeepsWhatItHasConfirmed` runs the VM store, and `TestStoreKeepsWhatItHasReported` the reflector's. Each passes 10,000 fresh seeds, from 5,000,000; an earlier range found [a fault in the order of Pebble's files](bugs/marker-outlasts-its-manifest.md). With the code of 0.4 they fail 99 and 76 of 100.
The second checks a stall by the disk that a power loss would leave while one of a commit's first four writes is blocked. Pebble's goroutines make its seeds only mostly reproducible.

## What remains

- A signal does not end a reflector while a thread is in a stalled system call, nor a switch that is writing its drain file or its configuration. Only the VM store and the record log have a child process; Pebble writes from its own threads.
- A reflector that starts before its disk is mounted serves without that store, and acknowledges nothing from the mount until its restart.
- Under `ProtectSystem=strict` the state directory is a bind mount of the unit. The steps for a failed disk have not been run there.
- A stopped node cannot know that its whole directory was replaced by an earlier copy.
