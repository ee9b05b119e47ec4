# The black-box test after the rework of migrations

Seeds 9201 to 9210 ran at the default load on 10 cores, of which other work shared 4, so that under 2 were idle. No run of 0.3 is there to compare. `migrant_duplicates`, which 0.3 had in 4 of 10 seeds, was 0 in all ten.

| seed | violations |
|---|---|
| five seeds | none |
| 9203 | 17,332, with 18 `lost_addresses` and 6 `migration_losses`. The host was saturated and had 8% steal; not traced |
| 9205 | 4 `duplicates`, after a restart of every node |
| 9207 | 12 `late_moves` |
| 9209, 9210 | one late broadcast; one late failover |

**9205, traced later.** With `--faults all-nodes`, 9 restarts gave one duplicate. A migrant had arrived in rack 18 just before every node was killed. After the restart, a frame from a neighbor in that rack went to its port,
and also to a switch that still had the previous rack. A restart forgot that the guest had arrived, and a port without a guest may be attached ahead of a migration, so its frames took both ways.
The store now has `guest_seen`. Treating every restored port as having its guest was rejected: one that really is attached ahead would take its neighbors' frames for good. A managed port needs no second way, because it takes its address at the attach.

## At 73fdfb5

Seeds 9401 to 9410 ran for 60 s, five at a time, each on 6 cores. Fewer than 2 of those were idle in the two runs with violations, which the test calls too few. Eight runs had no violation.

| seed | violations |
|---|---|
| 9404 | 9 `late_withdrawals`, after the failure of every link of the rack with 20,000 addresses |
| 9409 | 3 `loops`, of frames for a migrating guest that had waited 5.7 s in a paused switch |

The first of those frames went from switch 6 to 15 for rack 21, was redirected through 8 to rack 20, and then went from 6 to 15 for rack 21 again, which took it. I read the second passage as the retained copy, which switch 6 released after the `Nack` of rack 20.
No rack got the frame twice. The test permits a copy at the same switch only if it names another rack.

| option for 9409 | |
|---|---|
| The egress returns a `Nack` instead of redirecting a frame that has a copy | Not built. A released copy has no copy of its own, so the frame is lost at the second migration anyway, and each ordinary late frame takes a round trip more |
| Release the copy through another switch of that rack | Not built. A single-homed rack has none |
| **The copy counts as redirected if its original was for the same rack** | Chosen. The holder delivers it on its own link or drops it. A holder that tunnels for that rack has a failed link to it, or has missed a move into its own rack for 500 ms, so no frame is lost without a fault |

**9404** was read from its times, because its record was not kept. Switch 6 resumed from a pause at 60.87 s, found its link failed, and reported it as flapping for 250 ms. Switches 9 and 15, whose own links to that rack were long withdrawn, relayed that answer.
The violations began at 61.118 s, when 6 answered "unusable", and ended 145 ms later, which is the lifetime of a flapping answer. A relay passes on no "unusable", so its older answer outranked the direct one.
A relayed answer now falls with any direct one. A unit test shows the old behavior. The simulator did not, in 30 seeds with the same faults.
