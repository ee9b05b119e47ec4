# A former owner's own announcement arrives after its successor's

**Found** by random simulation: 10 of 1,500 seeds of `--focus saturation --routing --ip-reuse` from 991000000. Open.

**How it shows:** on a saturated host a guest's gratuitous ARP waits in the nodes' queues for over a second. Its IP has passed to another VM meanwhile, and the switches have announced that one. The late broadcast then restores the former MAC in the caches.
Three seeds were traced: no switch had decided to announce the former owner at that time, and each rack got one copy.

| option | why not |
|---|---|
| The egress drops an announcement from a withdrawn MAC, or follows it by one of its table's owner | the first frames of a VM that starts again, and of every real takeover, precede their records. That commoner case would get the wrong answer |
| A date on each broadcast, as on a unicast | a frame that is younger than the limit can still be the older one, and a saturated host would lose its other broadcasts too |

A sender to a withdrawn MAC is told the new owner (`correctSender`). While the former VM's route is live, the sender's own neighbor timeout repairs it.

**Test:** `journal/open/delayed-announcement-of-former-owner.yaml`.
