# K1: ten `dense` seeds give a wrong answer

Promise: B3, B4. Found by random simulation of 0e3c786. Each seed is saved unshrunk in `journal/open`, and was traced on that commit.

## Fix

| seed | scenario | cause | failing timing streams of 30 |
|---|---|---|---|
| 9502915 | `discarded-disk-serves-before-the-rack-announces` | [K9](k09-old-disks-discard-live-address.md) | 0. A wait of 750 ms for the rack still failed 26: it repeats an announcement only after 1 s |
| 9502626 | `discarded-disk-skips-the-only-copy` | K9, with a skipped switch | no wrong answer; `late_moves` in 29 |
| 9504778 | `empty-disk-skips-a-reflector` | [K8](k08-recovery-skips-source-after-brief-heal.md) | 0 |
| 9503806 | `heal-of-20-ms-with-an-empty-disk` | K8 | no wrong answer; `late_moves` in 30, as before |
| 9502356 | `heal-of-15-ms-with-intact-disks` | K8 with intact disks | **open:** `lost_addresses` in 30 |
| 730000578 | `heal-of-1-ms-before-every-switch-is-skipped` | K8 with skipped switches | **open:** `lost_addresses` in 30 |
| 9503940 | `new-route-follows-the-first-answer` | [K7](restart-of-all-nodes-serves-empty-table.md) | 0 |
| 9502784 | `old-disk-after-every-copy-is-lost` | [K77](k77-restarted-switch-takes-older-location.md) | 0 since the repair of K7, which does not remove its cause |
| 9500565 | `late-timeout-precedes-the-next-claim` | the records arrive in their true order; the checker takes an earlier timeout for the later deletion | 0, by timing alone |
| 730000289 | `unlogged-deletion-before-isolation-is-detected` | K67, a [false alarm](checker-false-alarms-after-restarts.md) | **open:** `isolated_advertisements` in 7 |

In the two open cases of K8 a node cannot have seen the heal, so only a reflector that never skips would be right. With an intact table that would let one dead node stop every recovery.
