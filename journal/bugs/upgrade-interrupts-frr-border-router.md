# The upgrade in two halves interrupts an FRR border router

- **Promise:** O35.
- **Trigger:** FRR 8.4 is a border router with a gateway in each half, and prefers the routes of the first half's. `deploy check-halves` accepts the division.
- **Got:** From that gateway's restart in step 3 until it serves, 3.3 s in a small fabric, no packet of FRR reaches a VM. FRR then has only the first half's Router's MACs until step 5. With the other gateway in the first half, at most single packets are lost.
- **Cause:** Inferred from the missing Router's MACs: 0.4 exports no anchor routes, so FRR meets [its defect](gateway-restart-disconnects-frr-border-router.md) when its best paths change. The steps do not say which gateway to upgrade first.

Found by a tester (a model). Open. `test/bugs/clients/upgrade_interrupts_frr_border_router.py` fails in 5 of 5 runs, and its control passes.
