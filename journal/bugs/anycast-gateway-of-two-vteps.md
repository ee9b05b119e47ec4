# An anycast gateway of two VTEPs fails over after 1 s

- **Found by:** an independent tester (a model), from a public bug report of another implementation.
- **How it shows:** two routers advertise one MAC. The session of the one in use closes, and traffic takes over 1 s to reach the other. A withdrawal takes milliseconds.
- **Cause:** the gateway writes at once only what a speaker has sent. The end of a session waits for `correctionDelay`, because another reflector may still have that speaker.

**Fix:** the delay protects a working location from a gateway that lags. A rack without a reachable VTEP is no working location, and reachability is already the view of all reflectors. So a confirmed path to a
reachable VTEP replaces such a record at once. A withdrawal still waits. The new record has the time of its advertisement, so a later move that this gateway has not seen still outranks it.

**Rejected:** acting at the end of this reflector's own session. With two gateways, one lost session would move the address although its VTEP works. `TestAddressOfTwoVTEPsFailsOverWithoutDelay` has that case.

Test: `test/bugs/gateway/anycast_gateway_of_two_vteps.py`. The gateway's model test passes 5,000 cases with the fix.
