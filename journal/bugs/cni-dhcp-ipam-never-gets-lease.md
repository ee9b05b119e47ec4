# CNI with the `dhcp` IPAM gets no lease

Found by a tester (a model).

- **Symptom:** Every ADD failed after 20 s.
- **Cause:** The IPAM ran before the attach, so no request left the container.
- **Fix:** With that IPAM the port is attached first, and its IPs are declared after the lease. DEL releases the lease before the detach. Other IPAMs keep the order that needs one call less.
- **Tests:** `test/bugs/clients/cni_dhcp_ipam_never_gets_lease.py`.
