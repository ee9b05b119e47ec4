# Held frames of an unmanaged VM reach the next tenant

Found by a tester (a model) in [the first fix](egress-queue-leaks-to-next-tenant.md): 8 of 8 datagrams that waited for an unknown MAC reached the next tenant's VM with that MAC.

Cause: the switch dropped them at the deletion of their source. The detach of an unmanaged VM deletes no address, and no detach deletes a further MAC.

Fix: a rack tells its switches when the last port of a tenant segment has left, after that port's last frames. Every reuse of a VNI requires that of each rack. A prepared migration is exempt, because it must lose no frame.
Comparing the frame's arrival with the sequence number of the destination was not built: an orchestrator may choose that number, and the reply to a new VM's first frame is within the clocks' error of it.

The notice is one datagram per link, and is not repeated. Tests: `isolation/held_frames_of_unmanaged_vm_leak`, `edge.TestHeldFrameDoesNotOutliveTheLastPortOfItsRack`.
