# FRR keeps sending to an earlier location of a VM that it has hosted

Found by an independent tester (a model).

- **Promise:** X9, X11.
- **Trigger:** A VM moves from FRR switch A to FRR switch B, and then to a rack. In one run of the order rack, A, B, the hosts behind A lost it in the same way.
- **Expected:** Hosts behind both switches reach the VM.
- **Got:** Hosts behind B do not within 20 s. `bridge fdb` on B has `dst A`, although `zebra` has the rack's Ethernet segment.
- **Runs:** 3 of 3 fail with FRR 8.4.4. `--control`, without the stay at A, passes.
- **Cause:** It is outside the gateway, whose routes are correct. `zebra` leaves the VXLAN device's forwarding entry when a MAC becomes local. Later the entry is not replaced by one of the other kind, `dst` or `nhid`, probably because Linux refuses that. The routes of `exportAddress` (`internal/interop/gateway/export.go`) have an ESI, so they need `nhid`.
- **0e3c786:** fails too.

## Not fixed

In FRR's `zebra/zebra_evpn_mac.c` (read at 006a78a), `zebra_evpn_add_update_local_mac` clears the remote flag without uninstalling the entry.
Linux's `vxlan_fdb_update_existing` returns `EOPNOTSUPP` for an `nhid` on an entry without one.

It shows without any `evpn` process (one run each):

| third location, after FRR switches A and B | B's entry |
|---|---|
| a third, single-homed FRR switch | correct |
| an Ethernet segment that GoBGP advertises | `dst A`, although `zebra` has the segment |
| the same, without the stay at A | correct |

GoBGP has that role because the test kernel has no bond device for an Ethernet segment on FRR.

A gateway cannot prevent it in general: in the order rack, A, B, the failing route is B's. Two partial measures were considered, and not built. Routes without an ESI lose aliasing and mass withdrawal.
Sending each move first without its ESI needs a guessed delay, because `bgpd` acknowledges nothing, and would cause the same failure meanwhile in the order rack, FRR, rack.

`docs/third-party-switches.md` has the remedy, which repaired the entry in the second run. The script stays an expected failure.

The script is `test/bugs/gateway/frr_keeps_forwarding_entry_of_earlier_stay.py`.
