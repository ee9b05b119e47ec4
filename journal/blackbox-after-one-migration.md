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
