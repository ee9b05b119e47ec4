# A migrating guest gets one broadcast twice

- **Promise:** H18. This is K23 of `journal/known-bugs.md`.
- **Trigger:** A guest migrates between two racks that both have its tenant segment. Its downtime is shorter than the difference of the two racks' delays from a sender.
- **Got:** It reads the old rack's copy before it stops, and the new rack's after it has resumed.
- **Cause:** Each rack gets one copy, and the new one cannot know what the old one has delivered.

## Attempts in 0.3

Found by an independent tester (a model). Each rack still gets one copy, as promise 1 requires.

| attempt | result |
|---|---|
| No multicast from a link for 200 ms after an arrival (68c3eea) | undone. It [dropped frames](migrated-guest-misses-multicast.md) that the guest never got, such as [a gratuitous ARP](migrated-guest-misses-ip-failover.md), and [a longer queue](queued-broadcasts-reach-migrated-guest-twice.md) still caused duplicates |
| The switch tells the rack how long a broadcast has waited in its socket (`SO_TIMESTAMPNS`), and a guest gets none from before its arrival | built, and discarded. The script passes 3 of 3. But if both racks have the stopped switches, the guest gets 0 of 20 broadcasts in 3 of 3 runs, and without the change each once. The new rack gets the same late frames in both cases, so no rule on their age is right in both |
| A sending time in each broadcast, and none from before the arrival | not built. It also drops each broadcast that was in flight to both racks. With equal delays that is a loss in every migration, where there is no duplicate to prevent |
| The old rack tells the new one what it has delivered | not built. It needs an ID in each broadcast and a protocol between racks, and a rack cannot see which frames in a hypervisor's device the guest has read |
| The same, with digests of the frames in the response of `vm detach` | not built. A repeated ARP request or gratuitous ARP has the same bytes, and would be dropped as a duplicate |

Test: `test/bugs/lifecycle/queued-broadcasts-reach-migrated-guest-twice.py`. `test/blackbox` counts it in `migrant_duplicates`.

## Fix

The third attempt was built after all. Exactly once is out of reach, because no rack sees what the guest has read, so the choice is between at most once and at least once.
A migrating guest already misses each broadcast of its downtime, so its protocols must tolerate a loss. The send time extends that interval by one path delay.

- It takes the 2 bytes of the stamp, which a Broadcast did not use, so no header grows. The presence carries it on the link, because a rack process of 0.3 would acknowledge a stamp.
- A date from the ingress alone is too late for a sender in the source rack: the guest reads the local copy at once, and the frame may wait before its switch. So that rack dates it.
  `Presence.SeenAt` was no substitute: it is the previous poll of the loop, which can be a BFD interval earlier, and would drop fresh frames.
- The arrival is now a time of the port. `presentAt` also moves at the guest's first frame, and would have dropped the broadcasts in flight at that moment.

**Cost:** a broadcast that is delayed towards both racks until after the arrival is lost. A duplicate remains if the clocks differ by more than the downtime plus the delay to the old rack, or if a frame takes over 34 s.

## On a saturated host

`test/blackbox` without idle cores had queues of up to 20 s, and counted duplicates again.

- Most had waited for 9 to 10 s. The send time had a period of 17 s, so those seemed to be from the future. Its unit is now 1 ms instead of 0.26 ms, which is still below any downtime.
- One (seed 9600) came 1.5 s after a restart of every switch and reflector, when an ingress has only a provisional clock, and dates nothing. I take that for the cause. A rack now dates each multicast of a port, not only one that its other ports get.
- **Open:** some had waited for only 3 to 5 s. The rack's fabric time is a lower bound, and a sample that is over 1 s late replaces it, as after a jump back. Frames then seem younger by that delay.
  A restarted rack process also has no time of the arrival. Both were only read.
  Keeping the highest time instead was rejected: after a real jump back, a guest that has just migrated would lose its broadcasts, ARP requests included, for up to 34 s. So would it if undated frames were dropped.
