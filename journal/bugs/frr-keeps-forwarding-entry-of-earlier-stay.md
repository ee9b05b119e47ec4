# FRR keeps sending to an earlier location of a VM that it has hosted

Found by an independent tester (a model).

- **Promise:** X9, X11.
- **Trigger:** A VM moves from FRR switch A to FRR switch B, and then to a rack. In one run of the order rack, A, B, the hosts behind A lost it in the same way.
- **Expected:** Hosts behind both switches reach the VM.
- **Got:** Hosts behind B do not within 20 s. `bridge fdb` on B has `dst A`, although `zebra` has the rack's Ethernet segment.
- **Runs:** 3 of 3 fail with FRR 8.4.4. `--control`, without the stay at A, passes.
- **Cause:** It is outside the gateway, whose routes are correct. `zebra` leaves the VXLAN device's forwarding entry when a MAC becomes local. Later the entry is not replaced by one of the other kind, `dst` or `nhid`, probably because Linux refuses that. The routes of `exportAddress` (`internal/gateway/export.go`) have an ESI, so they need `nhid`. `docs/third-party-switches.md` does not state this limit.
- **0e3c786:** fails too.
