# A silently broken session keeps a withdrawn prefix in use

Found by a tester (a model).

**Promise:** R13, X14: a session that breaks silently changes nothing while another gateway has the speaker.

**Trigger:** a GoBGP border router peers with two gateways. Its path to one fails. It then withdraws a type 5 route, which the other gateway receives.

**How it showed:** 30 s later the switches still list the prefix, and send 20 of 20 datagrams to that router instead of the one with the default route.
By the code this lasts until the hold time (90 s in GoBGP) and any graceful restart time have ended. 4 of 4 runs; the control, without the cut, passes.

**Cause:** each gateway writes external routes into slots of its own, and the switches use those of all. `handlePrefixChange` (internal/interop/gateway/prefiximport.go) withdraws only
the receiver's slot, and `auditPrefixes` skips every writer that is reachable. An address has one record, so there the withdrawal at one gateway suffices.

**Fix:** a gateway whose route another contradicts [tests its own session](../external-routes.md#a-session-that-has-broken-silently), and withdraws its record after 2 s if that is broken. One that only retains the route by graceful restart does so after 1 s.

**Tests:** `test/bugs/gateway/silent_session_keeps_withdrawn_prefix.py`, `TestBrokenSessionKeepsNoContradictedPrefix`, `TestSuspendedPrefixReturnsWithItsSpeaker`, `TestIdleSessionKeepsPrefixThatOtherGatewayLoses`, `TestProbeHoldsFeedUntilItsResult`.
