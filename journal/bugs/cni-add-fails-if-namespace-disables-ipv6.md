# CNI ADD fails in a namespace without IPv6

Found by a tester (a model).

- **Symptom:** Adding the IPAM's IPv6 address failed with EACCES.
- **Cause:** `disable_ipv6` stayed set on the new interface.
- **Fix:** The plug-in clears it if the result has an IPv6 address.
- **Tests:** `test/bugs/clients/cni_add_fails_if_namespace_disables_ipv6.py`.
