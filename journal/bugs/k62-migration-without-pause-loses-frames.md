# K62: a migration without `vm pause` loses frames

Row K62 of the known bugs, from the developers' own notes (models).

**Got:** the destination reads none of 20 frames that are sent while the guest is stopped. With `vm pause` it reads all.

**Open.** The source rack [cannot see](../migration.md) that the guest has stopped.

**Why no rule can fix it.** The source writes frame F to the device, and the guest then resumes at the destination. In one history the guest has read F before its stop. In the other,
the stopped hypervisor has read F from the device and kept it, as QEMU does with one frame. Both racks see the same writes, counters and RARP. Delivering F again is a duplicate in the first, and not doing so a loss in the second.
Only the hypervisor can order the stop, which is what `vm pause` tells the rack.

The expected failure `test/bugs/lifecycle/migration_without_pause_loses_frames.py` shows it.

## The regression of 0.4

15 moves of `TestMigrationBesideFRR` lost 0 to 2 probes in 0.3, and over 20 in 0.4. The cause is the save that precedes an activation. Three alternating runs on 4 cores:

| build | blackout p50, ms | probes lost |
|---|---|---|
| as it is | 4.4, 4.4, 4.4 | 17, 16, 19 |
| `activationSaveTimeout` at 0 | 2.9, 3.1, 3.2 | 0, 0, 0 |

The wait stays. Without it, a crash of the destination just after its announcement leaves an inactive port whose guest sends no further RARP, and an activation would not be durable before it takes effect.
