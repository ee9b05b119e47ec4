# The black-box test before release 0.4, and on a saturated host

## Ten fresh seeds

`blackbox --seed N` with the defaults, at 511b006c, one at a time on 8 cores of a busy host. Eight runs had no violation, and none had a wrong answer.

| seed | violations | cause |
|---|---|---|
| 9610, 9612 to 9614, 9616 to 9619 | none | |
| 9611 | 8 `late_moves` | [K50](bugs/open-forwarding-deadlines.md): a partition split two racks, and their announcements took the link to switch 13 on the far side. The near side had the three VMs about 0.2 s after the heal. The test exempts that, but counts no switch that restarted within 10 s as a link. With `--restart-grace 2s` the record has no violation |
| 9615 | 5 `late_broadcasts`, 2 `late_withdrawals` | All within 1.5 s in which the host had about 200 runnable threads, the run 1.3 idle cores, and the harness itself stalls of up to 76 ms. A concurrent run on other cores stalled at the same time. The withdrawals took 533 and 607 ms |

## Saturation

On 4 cores the test has under 1 idle core. Seeds 9600 to 9602 had 266, 10 and 51,041 violations there. Their records were not kept, so 9602 ran again, and had 67,331.

| counter | what the record shows |
|---|---|
| 32 `lost_addresses` | Lateness. No switch had ever had the row. Each had lost its sessions to false detections, which the checker does not know of. Two switches lacked a row for 51 s, until the load ended |
| 947 `final_mismatches` | Lateness. Next hops, and so the designated forwarders, had not returned 5 s after the last fault. No address was wrong |
| 94 `wrong_states` | Lateness. Each was `pending` |
| 211 `isolated_drops` | Not traced one by one. The switches logged 1,015 link failures, nearly all false |
| 27 `loops` | A bug, below |

With `--no-deadlines`, the same seed on 4 cores converged and had no violation.

The build before this release's last changes, d48af563, also fails there, with the same kind of `lost_addresses`. But it misses fewer deadlines, and the cause of that is not traced.

| seed 9602 on 4 cores | violations at d48af563 | violations now | p99 of a move, ms |
|---|---|---|---|
| one after the other | 20,480 | 67,331 | 3,953 and 9,094 |
| concurrently | 1,551 | 12,658 | 1,719 and 3,615 |
| concurrently, with the cores swapped | 92 | 569 | 860 and 1,192 |

## A copy followed its original

Switch 13 had a record that was several moves old, and tunneled a frame to 17 for rack 26. That redirected it to rack 32, whose `Nack` named rack 25.
By then 13 was cut off and had lost its link to 25, so it fell back to its own record as the last known path, and sent the copy to 17 for rack 26 again.
No rack got a frame twice, and the path is finite. **It is open.**

`ablations/copy-without-fallback.patch` excludes the record that the original has followed, which `TestKnownReversionOfCopyToThePathOfItsOriginal` detects. It passed `TestScenarios`, and 600 random seeds as before, but was reverted:
in `released-copy-into-source-rack.yaml` the VM has returned to that record's rack, so the drop violates promise 5. A repair must reach that rack through another switch.

## A steered frame was lost in a prepared migration

Seed 9511 with `--routing` lost one routed packet without a fault. The test records no hops of such packets, so a modified copy did, at 8 times the packet rate and with 377 migrations in 60 s.
It lost 2 of 61,523 packets, both bridged. So my guesses were wrong that routing, or a sender in the destination rack, was the cause.

Both went from the ingress to a switch of the source rack, which sent them on to its sibling: queues make a link look slow or failed. The sibling had a newer record, provably in one case.
A redirected frame may take no further tunnel, so the sibling dropped it, although a copy was retained. In 9511 one of the source rack's two switches also showed the record 50 ms before the other. That it was the same case is an inference.

| option | |
|---|---|
| Ignore the newer record, and let the source rack return the `Nack` | Not built. It needs that rack's link, and delivers into a rack that the switch knows to be outdated |
| **The switch returns the `Nack` itself** | Chosen. It changes only frames that were dropped. The same run then lost none of 65,322 packets in 393 migrations, which alone proves little. A unit test shows the old behavior |

## An ARP reply is lost in a pause

That second run had 4 `packet_losses` of another kind: an ARP request had no reply. The guest stopped 2 to 31 ms after each.
A switch writes its reply straight to the link (`learning/resolve.go`), without a copy, so a stopped port drops it. The guest's next request is answered. It is open, and `lifecycle/paused_guest_loses_arp_reply_of_switch` shows it.

## Reruns with 0.5

Five runs of `--seed 9511 --routing` and one of `--seed 9531 --routing --lookups --watch --sealing` had the other options at their defaults, and 4 cores of a busy host. Those whose idle cores were noted had 0.6 to 0.7 at the median.
9531 and three of 9511 had no violation. One had a `wrong_states`, whose record was not kept. One had a `packet_losses`: a packet sent 31 ms before its unmanaged destination moved, with 94 runnable threads. Neither was traced.
