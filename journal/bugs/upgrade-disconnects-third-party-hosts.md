# The upgrade in two halves disconnects third-party hosts

- **Promise:** O35.
- **Trigger:** The halves are divided as the manual demanded, but only one has a gateway.
- **Got:** All traffic between guests and a host behind FRR is lost for a whole step, whichever half has the gateway.
- **Cause:** The halves exchange no records, so the one without a gateway loses the third party's attachments. The manual omitted gateways, and no step checked the division.

## Fix

The traffic cannot be kept: the half without a gateway has no source of those routes, and the old nodes cannot be changed. So step 1 now refuses such a division, before any node
changes. `evpn deploy check-halves` takes the first half, and checks all three rules on the running nodes, with operations that 0.3 has too.

| option | why not |
|---|---|
| refuse in `config validate`, which step 1 already runs | a node does not know the division, nor which other reflectors hear a VTEP |
| refuse in `deploy ready` or `undrain` | with the gateway in the first half, its restart in step 3 has already stopped the traffic |
| compare the gateways' configuration | a configured VTEP may have a session with only one of them |

No operation lists the VTEPs that a gateway hears. A half passes if one of its gateways hears them all, or if it has every speaker of the other half's gateways.

Cost: one command more in the procedure. An operator who skips it still loses the traffic.

Found by a tester (a model). `test/bugs/clients/upgrade_disconnects_third_party_hosts.py` expects the refusal, adds the second gateway, and then checks the traffic through every step of an upgrade from 0.4.
`TestEachHalfNeedsEveryRackAReflectorAndAGateway` covers the other rules.
