# A container does not announce a reused IPv6 address

Found by a tester (a model).

- **Symptom:** With `allowAnyIP`, peers sent to the deleted container's MAC for 24 to 44 s.
- **Cause:** The address has no DAD, and is not declared, so no frame carried it.
- **Fix:** The plug-in sets `arp_notify` and `ndisc_notify`, and then the interface's MAC again, at which the kernel announces every address. `ndisc_notify` alone did not work: Linux sends nothing for an address that was never tentative.
- **Tests:** `test/bugs/lifecycle/cni_container_does_not_announce_reused_ipv6.py`.
