# Learning from dated frames

## Problem

A switch took a number, waited out its clock error, probed, and advertised only on the answer to that probe. A rack gave up after five announcements.

| input | result at 83e89df | cause |
|---|---|---|
| `evacuate-20000` | 6 of 8 seeds keep VMs in their old rack for good | 10,000 announcements left at once, five times in the same order, so a full socket dropped the same tail each time |
| `saturation-drops-announcements`, `vm-never-learned` | a VM is never learned | nothing was resent |
| a guest without an IP address | no DHCP offer arrives | nothing to probe |
| a managed VM with sequence 2^63−1 | 30,000 probes/s | each answer started the next attempt |

The order of stays rested on a list of attempts, their invalidation, backdating by 2 ms, two ages for "may have returned", and a rule that read the run queue.

## Design

A number is safe if it is a true fabric time within the stay. One frame can prove that if it says when it was sent, at the earliest, and how long the VM
had been there. The switch's link echo already carried its monotonic time, so it became the token. The rack returns it plus the time that it has held it.
A probe now only makes the VM send a frame.

The announcement is acknowledged end to end: its verdict follows the reflector's. So a lost frame, probe, reply, task or switch all have one remedy, the resend.

| option | why not |
|---|---|
| Number the link's frames, and resend on a gap | covers the announcement only, not the probe, its reply or a switch that dies |
| The rack answers probes for every attached port | a port outlives its guest, so the source of a migration would reclaim the VM |
| Send a reply on the link of its probe | a LAG cannot choose by destination |
| Date frames in fabric time, from the rack's holdover | one switch with a clock that is ahead would date every link's frames into the future |
| Claim from one frame, without the length of the stay | the number can precede the stay by the clock error, and lose to the previous rack's |
| A new format version | an old and a new node would exchange no frames during an upgrade. The presence is omitted on a link without a token instead |

## Results

Simulator, on the checker of 83e89df:

| change | `evacuate-20000`, failing seeds of 8 | slowest move |
|---|---|---|
| none | 6, with wrong answers | never |
| dated frames and resending | 6, late moves only | 2.8 s |
| and at most 64 announcements per rack and millisecond | 0 | under 1 s |

The other three scenarios pass under 100 seeds each. On a calm fabric of unmanaged VMs the median move went from 18.0 to 19.4 ms and p99 from 46 to 39 ms (one seed):
the date is early by the token's delay and drift, and the probe waits 0.5 ms more.

## What went wrong

- A learning task that no frame had started must take a new number even if the table has the stay. The first version ended it, and `sweep-after-discarded-tables` lost an address.
- A guest's first ARP packet was too early to claim, and the next frame claimed without its IP. Nothing could probe that MAC after a migration. About half of the runs of
  `TestEveryMACOfPortFollowsMigration` showed it. The task and the rack now both keep that IP until the verdict.
- A lab's rack process may send a packet late, for a VM that has left by then. So only announcements and replies advance an emulated VM's date.
- `dial-behind-ended-delay` missed a withdrawal deadline under its own seed once the extra token had shifted the random draws. It did so in 4 of 200 seeds before and after, so
  the cause was in the sessions. Dropping a redundant token shifted the draws again, which fixed nothing.
