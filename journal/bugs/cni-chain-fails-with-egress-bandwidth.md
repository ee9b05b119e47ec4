# The CNI plug-in `bandwidth` cannot limit the egress behind `evpn-cni`

Found by a tester (a model). **Open.** `test/bugs/clients/cni_chain_fails_with_egress_bandwidth.py` shows it.

- **Symptom:** ADD of the chain fails with `create ingress qdisc: file exists`, so the container does not start. Nothing is left half done.
- **Cause:** `bandwidth` creates the ingress qdisc of the host's veth, and fails if there is one. The redirection has made it by then.

None of these was built:

| option | obstacle |
|---|---|
| Refuse the chain early | a plug-in gets neither the later plug-ins nor their runtime configuration |
| Redirect by the macvlan alone | every container would lose [fragmented multicast](../fail-closed-interfaces.md), and depend on the firewall to keep its frames from the host |
| Redirect by a BPF program at tcx | it needs Linux 6.6, and runs before `bandwidth`'s filter, so the limit would not apply |
| Accept the `bandwidth` capability in `evpn-cni`, as the port's egress rate | it is the likely remedy, but a new feature, and the chain as written would still fail |
