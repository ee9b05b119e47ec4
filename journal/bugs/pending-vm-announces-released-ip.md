# A rack announces a pending VM with an IP that has failed over

Found by an independent tester (a model).

- **Promise:** H17, B5, B3.
- **Trigger:** An unmanaged guest without `--ip` migrates during an outage of the reflectors, and announces a service IP. Another guest then takes and announces that IP.
  A restart of the rack process instead of the migration also causes the wrong announcements.
- **Expected:** Clients keep the new owner. The migrated VM is learned when the reflector returns.
- **Got:** Once a second, a gratuitous ARP with the former owner's MAC overwrites the client's cache: 8 of 40 pings are answered.
  10 s after the reflector's return, the migrated VM is still located in its old rack, and answers 0 of 10 pings of its own IP.
- **Runs:** 3 of 3 fail. `--control`, which migrates before the outage, passes.
- **Cause:** `admitPortFrame` (internal/rack/activity.go) keeps the last ARP sender IP in `senderIP` until a verdict, and `sendUnmanagedRound` (announce.go) repeats it without evidence.
  `receiveFrame` (internal/edge/ingress.go) floods the rack's frame, because `snoopARP` reports a further IP. `LearnSource` (internal/edge/learning/learn.go) prefers that IP to the record's as the target of its probes.
- **0e3c786:** fails too.

Tests: `test/bugs/forwarding/pending_vm_announces_released_ip.py`.

## Fix

Neither a rack nor a switch claims an IP for a guest on old evidence.

- The rack repeats `senderIP` in RARP, which changes no host's cache, and only for 500 ms after the guest has used it. A switch of 0e3c786 decodes that field too.
- If the acceptance comes later, the route may lack the IP. The rack then probes it once, and announces it if the guest answers (`verifySenderIP`).
- A switch's task that has waited for a reflector or its link neither advertises its own `senderIP` nor prefers it as a probe target (`getProvenIP`).

Cost: after an outage, a new VM may be advertised twice, first without its IP. If the probe is lost, requests for the IP are flooded until the guest's next ARP packet. 8 bytes per VM.
A rack of 0e3c786 still sends the gratuitous ARP.

`TestPendingAnnouncementRepeatsOnlyProvenIP` and `TestIPUsedWithoutReflectorIsNotClaimedAfterwards` fail without the fix.
