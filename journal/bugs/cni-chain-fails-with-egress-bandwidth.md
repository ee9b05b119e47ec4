# The CNI plug-in `bandwidth` cannot limit the egress behind `evpn-cni`

Found by a tester (a model). `test/bugs/clients/cni_chain_fails_with_egress_bandwidth.py` shows it.

- **Symptom:** ADD of the chain fails with `create ingress qdisc: file exists`, so the container does not start. Nothing is left half done.
- **Cause:** `bandwidth` creates the ingress qdisc of the host's veth, and fails if there is one. The redirection has made it by then.

- **Fix:** a veth with `ends_with_device` gets no qdisc. A tcx program redirects its frames until the check of each second finds a tc filter. That adds the usual filter and the macvlan, and then removes the program.
  It waits for the filter and not for the qdisc, so it cannot race `bandwidth`. The script also measures the limit, before and after a restart.
- **Remains:** the limit applies only up to 1 s after ADD. Before Linux 6.6, or without `CAP_SYS_ADMIN`, the chain fails as before. The script cannot show that on a newer kernel.

None of these was built:

| option | obstacle |
|---|---|
| Refuse the chain early | a plug-in gets neither the later plug-ins nor their runtime configuration |
| Redirect by the macvlan alone | every container would depend on the firewall to keep its multicast from the host |
| Redirect by a BPF program at tcx alone | it runs before `bandwidth`'s filter, so the limit would not apply |
| Accept the `bandwidth` capability in `evpn-cni`, as the port's egress rate | it is a new feature, and the chain as written would still fail |
