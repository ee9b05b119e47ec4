# A host behind a third-party switch misses the reuse of an IP

Found by a tester (a model).

**Promise:** H17: an IP that moves to another MAC is corrected, even if the new owner is silent. X9.

**Trigger:** a managed VM is deleted, and another managed VM gets its IPv4 address, as with the CNI plug-in. A host behind FRR has talked to the first. No fault.

**How it showed:** a VM of another rack reaches the new one at once. The host behind FRR sends to the deleted MAC for 24 to 54 s, until its own neighbor entry has expired.
4 of 4 runs; the control, with an unmanaged new VM, passes.

**Cause:** a managed attach sends no gratuitous ARP. `announceOwner` (internal/edge/learning/resolve.go) replaces that only on the switch's own links, and no switch sends it to a VTEP. The type 2 route changes no host's cache.

**Not fixed.**

**Test:** `test/bugs/gateway/third_party_host_misses_reused_ip.py`.
