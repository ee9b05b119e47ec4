# Held frames of an unmanaged VM reach the next tenant

Found by a tester (a model), with no fault. A tenant's server is detached, and then its client, whose last datagrams wait in the switch for the server's MAC.
The VNI's next tenant attaches a VM with that MAC within the 500 ms of the hold, and gets 8 of 8 datagrams, in every round.
It shows for an unmanaged client, and for a managed one that sends from a further or a virtual MAC. 0.4 has it too.

Cause: `holdQueue.hasOutlivedOrigin` drops a frame only if its source address has been deleted. The detach of an unmanaged VM deletes no address, and no detach deletes a further MAC: both time out.
So [the fix for the queues](egress-queue-leaks-to-next-tenant.md) covers only the own MAC of a managed VM.

Not fixed.

Test: `isolation/held_frames_of_unmanaged_vm_leak`.
