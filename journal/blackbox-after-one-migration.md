# The black-box test after the rework of migrations

Seeds 9201 to 9210 ran at the default load on 10 cores, of which other work shared 4, so that under 2 were idle. No run of 0.3 is there to compare. `migrant_duplicates`, which 0.3 had in 4 of 10 seeds, was 0 in all ten.

| seed | violations |
|---|---|
| five seeds | none |
| 9203 | 17,332, with 18 `lost_addresses` and 6 `migration_losses`. The host was saturated and had 8% steal; not traced |
| 9205 | 4 `duplicates`, after a restart of every node |
| 9207 | 12 `late_moves` |
| 9209, 9210 | one late broadcast; one late failover |

**Open.** An unverified guess for 9205: `HandlePortFrame` delivers a frame locally and also sends it to a link while a restored port has `seenAt == 0`. Both 9203 and 9205 need a run on idle cores, beside 0.3.

## At 73fdfb5

Seeds 9401 to 9410 ran for 60 s, five at a time, each on 6 cores. Fewer than 2 of those were idle in the two runs with violations, which the test calls too few. Eight runs had no violation.

| seed | violations |
|---|---|
| 9404 | 9 `late_withdrawals`, after the failure of every link of the rack with 20,000 addresses; not traced |
| 9409 | 3 `loops`, of frames for a migrating guest that had waited 5.7 s in a paused switch |

The first of those frames went from switch 6 to 15 for rack 21, was redirected through 8 to rack 20, and then went from 6 to 15 for rack 21 again, which took it. I read the second passage as the retained copy, which switch 6 released after the `Nack` of rack 20.
No rack got the frame twice. The test permits a copy at the same switch only if it names another rack. Neither the test nor the product was changed.
