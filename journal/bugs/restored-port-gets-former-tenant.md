# A restored port gets the unicasts of the former tenant

Found by a tester (a model).

**Promise:** S1.

**How it showed:** datagrams wait in a paused ingress. Both VMs are detached, and 2 s later the next tenant gets the destination's MAC. After a planned restart of its rack process the switch resumes, and the new VM gets 20 of 20 datagrams.

**Cause:** [a restored port takes any frame](../dated-unicasts.md): neither the handover nor the store has `attachedAt`. The known issues do not list this trigger, and their remedy, a second without use, does not help.

It is a remainder of [that fix](paused-switch-delivers-to-next-tenant.md), and no regression.

**Fix:** the handover has the time of a recent attach, and after a crash the restoration counts as the attach, as for a multicast. `TestGuestGetsNoUnicastFromBeforeItsAttach` shows it too.

**Test:** `test/bugs/isolation/restored_port_gets_former_tenant.py`.
