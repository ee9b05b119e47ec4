# The QEMU test's guest panics after a migration

`TestQEMUGuestGetsLeaseAndMigrates` once timed out after a migration, with QEMU 7.2. The guest's console had `kernel BUG at mm/slub.c`, a double free under `tcp_ack`. No frame should be able to cause that, but a lost write to memory can.

QEMU has such a fault with TCG, which Nicholas Piggin fixed in 2024. If the size of a RAM block is a multiple of 64 pages, `cpu_physical_memory_sync_dirty_bitmap` clears the dirty bits by words, and does not reset the TLB.
Later writes to those pages are not copied. The path for other sizes does reset it, so the guest now has 8 KiB more.

This cause is inferred from that patch. The failure was seen once, and was not reproduced.

## A stall without a panic

At d4b5a08c the `managed` case failed once in a run of the whole package with `-race`. The guest had migrated into the client's rack, and the TCP connection had made progress there. After `vm prepare` for the way back it made none for 30 s.
The console was empty, no node counted a drop or logged anything, and the guest's TAP device had dropped nothing. 88 further runs of the two cases, up to 28 at once, all passed.

**It is not traced.** A guest that has lost a write in the migration fits, and so does a fault in the forwarding within a rack during a prepared migration. A capture on the TAP device at the timeout would tell them apart.

In 0.5 the test got `-qemu-round-trips`, which repeats the migrations of one guest. 144 migrations with `-race`, of six guests on three saturated cores, gave no stall, so **it is still not traced.**
By reading, no wake-up can be lost: the devices are polled level-triggered. A prepared departure changes the delivery only after `vm pause`, which this test does not call, or once its VM is inactive.
At a failure the test now logs the client's TCP state and neighbors, the devices' counters before and after a ping, and QEMU's state. That tells a guest which reads and does not answer from a frame that never reaches it.
