# K15: a switch serves a part of its rack

Promise: B4.

Trigger: Both reflectors restart empty, together with the only switch of a rack with 20,000 VMs.

Expected: 20,000 addresses, or no answer; convergence within 15 s.

Got: under half at first, and all about 1 s later.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

A faster host may need a higher `vm_count`.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/k15_switch_serves_partial_rack.py` shows it.

There were two causes.

- The switch answered the marker 375 ms after it, whatever its racks were doing. Every 32 new routes now extend that by 375 ms, and likewise the 750 ms for probes, which a budget of 500 a second outlasts too.
  The reflector's exclusion bounds the wait.
- The switch ignored a managed VM that may have expired until it had a table, and the table waited for those VMs. It now has the rack raise the revision at once.

An end marker from the rack would be exact, but needs a new datagram, and racks that do not send it. Not repaired: a rack that announces fewer than 32 VMs in 375 ms before it has finished, as when it is paused.
Cost: after the loss of every table, a recovery takes as long as the largest rack's announcements, about 2 s for 20,000 VMs.

## A regression by the admission window

The script failed again under CPU contention while configured VMs passed through the rack's window, whose backlog paused the bulk steps for longer than the switch waits.
With three copies on two cores, that build failed 6 of 6 runs, with 11,231 to 12,680 addresses. The build in which configured VMs bypass the window passed 24 of 24, with up to three copies per core.
With three copies on one core 0.3 failed 3 of 3: twice by the convergence timeout, and once with 12,856 addresses. The wait is still a timeout, so a rack that pauses for 375 ms remains unrepaired.

## Again, with partial tables

The script failed in 12 of 12 runs on a loaded host once a starting switch served during its fills: it listed no address for up to 400 ms.
My first guess was that the records of its own rack were still pending lookups, and I made serving wait for them. That changed nothing, and is removed.
The listing of all tenant segments left out each one that was not complete, without an error. It now fails as not ready until the fills of the start have ended, as it does before the first table. 8 of 8 runs pass.

## The end marker

A [marker from the rack](../end-marker.md) has replaced the count of routes, so a pause of the announcements no longer ends the wait.
