# The upgrade in two halves interrupts an FRR border router

- **Promise:** O35.
- **Trigger:** FRR 8.4 is a border router with a gateway in each half, and prefers the routes of the first half's. `deploy check-halves` accepts the division.
- **Got:** From that gateway's restart in step 3 until it serves, 3.3 s in a small fabric, no packet of FRR reaches a VM. FRR then has only the first half's Router's MACs until step 5. With the other gateway in the first half, at most single packets are lost.
- **Cause:** Inferred from the missing Router's MACs: 0.4 exports no anchor routes, so FRR meets [its defect](gateway-restart-disconnects-frr-border-router.md) when its best paths change. The steps do not say which gateway to upgrade first.
  FRR prefers the lower router ID: with the two IDs exchanged, and the same addresses, the other order fails.
- **Fix:** the outage is between FRR and a gateway of 0.4, before any of 0.5 serves, so only the order can avoid it. In a fabric with networks, `deploy check-halves` refuses a division whose first half has a speaker's lowest gateway.
  Exchanging the halves satisfies that if the speakers have the same gateways. No packet was then lost in steps 2 to 5, in 10 runs at 50 packets a second. A speaker's own policy can still prefer another gateway.

Found by a tester (a model). Tests: `test/bugs/clients/upgrade_interrupts_frr_border_router.py`, which now takes the order that step 1 accepts, and `TestEachHalfNeedsEveryRackAReflectorAndAGateway`.
