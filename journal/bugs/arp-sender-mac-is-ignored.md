# A switch binds an ARP sender IP to the frame's source although the packet names another MAC

- **Promise:** H16.
- **Trigger:** An unmanaged guest without a recorded IPv4 address answers ARP for a cluster IP with a multicast sender MAC, from its port's MAC. The script emulates that responder on a packet socket.
- **Expected:** Every request gets the cluster's MAC.
- **Got:** Only the first does. The switch answers the other 19 with the port's MAC, which the guest never gave for that IP.
- **Runs:** 4 of 4. Guests with `--ip` or `--managed` are unaffected (one run each).
- **Control:** The guest first announces its own IP. Passes 3 of 3.
- **Cause:** `LearnSource` (internal/edge/learning/learn.go:63, 94) takes `arp.SenderIP` without comparing `arp.SenderMAC` with the source, as `snoopARP` (snoop.go:41) does. `answerProbes` (internal/rack/probes.go:163-169) rewrites the guest's reply with the port's MAC, so verification confirms the record.
- **Suggested fix:** In both, ignore the sender IP unless the sender MAC equals the frame's source.
- **Other places:** By reading: `GetClaimedIP` (internal/codec/packet/nd.go:175) and `receiveBindingReply` (prober.go:285), which ignores `nd.LinkMAC`.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/arp_sender_mac_is_ignored.py` shows it.

An ARP or neighbor discovery packet now claims an IP for the frame's source only if it names that MAC: in `LearnSource`, `GetSourceIP`, `GetClaimedIP` and the rack's `answerProbes`.
One that names another MAC makes the switch verify the owner in its table. An IPv6 probe that is answered with another MAC withdraws the binding.

**Cost:** requests for such an IP are flooded.

**Tests:** the script, `edge.TestClaimWithoutProbeVerifiesTheOwner` and `edge.TestVerificationReplyUpdatesBinding`.
