# The gateway ignores the announcement of an IP without a binding

Found by a tester (a model).

- **Promise:** H17, R7.
- **Trigger:** 80 service IPs fail over from one guest to another, which announces each.
- **Got:** A neighbor reaches all 80 after 1.5 s. A routed client reaches 64, and the others after about 6 s.
- **Runs:** each run fails. `--control` passes.
- **Cause:** No announcement updates `answerCache`. `ReceiveSearchAnswer` keeps the MAC in use until its answer is 5 s old and it has missed a probe.
- **0.4:** never routes to those IPs, so the script ends with a setup error.

Fix: such an answer is confirmed by unicast after 400 ms, and after 1.2 s frames wait for that. A flow follows a failover within about 0.8 s. Taking the announcement itself was rejected: a broadcast reaches only the switches of its tenant segment's racks, and an ingress need not be one.

The test is `test/bugs/forwarding/gateway_ignores_announcement_of_unbound_ip.py`.
