# A host behind a third-party switch misses the reuse of an IP

Found by a tester (a model).

**Promise:** H17: an IP that moves to another MAC is corrected, even if the new owner is silent. X9.

**Trigger:** a managed VM is deleted, and another managed VM gets its IPv4 address, as with the CNI plug-in. A host behind FRR has talked to the first. No fault.

**How it showed:** a VM of another rack reaches the new one at once. The host behind FRR sends to the deleted MAC for 24 to 54 s, until its own neighbor entry has expired.
4 of 4 runs; the control, with an unmanaged new VM, passes.

**Cause:** a managed attach sends no gratuitous ARP. `announceOwner` (internal/edge/learning/resolve.go) replaces that only on the switch's own links, and no switch sends it to a VTEP. The type 2 route changes no host's cache.

**Fix:** the switches of the new owner's rack send its announcement to the VTEPs too. They also do so for each managed VM whose claim is under 5 s old, because a switch that has joined since the deletion knows no former owner.
In our racks the first frame to the withdrawn MAC corrects its sender, but a VTEP sends no such frame.

**Cost:** with `vxlan: true`, each attach or move of a managed VM with an IP sends one frame from each switch of its rack to each VTEP of the tenant segment.

**Tests:** `test/bugs/gateway/third_party_host_misses_reused_ip.py`, `TestNewManagedVMIsAnnouncedOnlyToThirdParties`, `TestOnlySwitchOfNewOwnerAnnouncesItToThirdParties`.
