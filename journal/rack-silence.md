# Who measures a VM's silence

## Problem

Each switch timed an address out by itself, and counted a round of probes only while the rack sent on its link. In `deleted-vm-stays` a delay made two switches' surveys
alternate, the rack changed links every 250 ms, and no round ever counted. The timeout also started again with each new designated forwarder and each loss of the reflectors.

## Options

| design | `deleted-vm-stays`, of 100 seeds | `--focus aging`, with a deadline of 1.25 timeouts + 2 s |
|---|---|---|
| 83e89df | fails | 142 of 2,000 seeds |
| the rack's echo says whether it was sending on that link, and rounds need not be consecutive | 0 | 161 of 2,000 |
| **the rack reports how long the MAC has been silent** | 0 | 0 of 2,000 |

The second was built and replaced. It fixed the scenario but not its kind: the clock still lived in a switch. Letting every switch age every address was not built.
It multiplies the steady-state probes by the number of links, and a restart still loses the clock.

The rack is the one node that sees every probe and every answer, whichever link they take. A bridge keeps the same age in its forwarding table. A switch asks only after
an unanswered probe, so an idle fabric sends what it did before. A withdrawal now rests on a positive, recent answer, so loss and load can only delay it.
That removed the history of echoes, rounds of 8 probes, the gap limit, the relayed restart of the siblings' timeouts, and the run queue from aging.

## Details that mattered

- One unanswered probe long ago proves nothing about a real guest, which may be idle. So its silence is confirmed only by a probe that it has missed 0.2 to 2 s ago.
- The request must follow the record. Otherwise a late answer could withdraw a managed VM that has returned under a new number.
- A task that waits for its link must not block the timeout of a rack without links.
