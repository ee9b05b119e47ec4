# A rack and its switches converge

Each end relied on the other. A switch dropped its probe of a departed address while the link was down, and gave up after two probes. The rack announced again only after an outage that it had measured as 1 s,
which a paused process never does. It knew nothing of a timeout, and superseded an unmanaged VM only after an acceptance. docs/protocol.md, "Racks and tables", has the rules that replace this.

| option for a link that is down | result |
|---|---|
| a lower threshold | there is always a shorter outage |
| keep a task per address | a dead rack would hold the switch's tasks, and its tenant segments, for ever |
| one bit in the BFD discriminator | chosen. Every BFD packet repeats it, and a rack process of 0e3c786 understands it |

These versions failed:

- A notice with the first probe of every move raised the probes after a pause of the reflectors from 3,753 to 5,857 a second, and failed `TestPauseOfReflectorsDoesNotMultiplyProbes`.
  The first probe has only the superseded flag, so if it is lost on every link the rack hears of the move 800 ms later.
- The discriminator changed once per outage. The rack's end can be up, and have announced, while the switch's is still in Init (seed 2362 of `TestLifecycleModel`).

The model also found two older defects. A timeout that a move replaced before its acknowledgement was never reported to the rack (seed 733).
The first frame after a restart of the rack process was taken for an arrival, after which a guest stays for 100 ms, so the old rack could override a move in that time (seeds 130, 435 and 874).

## Cost

- Each switch of the old rack exchanges two more datagrams with it per move.
- A rack announces all its VMs after a short outage in which an address left, and once during a rolling restart of its switches.
- A VM is `pending`, not `durable`, while its rack has no link, and after such an outage until a switch has answered.

## Limit

An unmanaged port that has no address, because it has timed out or was never learned, stays `pending` when its guest appears in another rack. Its neighbors' frames go to both.
