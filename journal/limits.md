# Limits that spare other tenants

Reasoned, not measured: no alternative was built.

- A bucket per rack alone lets one tenant starve its neighbors in the rack. A bucket per tenant segment alone lets a rack
  multiply its rate by using many VNIs. So there are both, the rack's twice as large, and a refusal charges neither.
- Each bucket is one instant (the generic cell rate algorithm), so it needs no timer and 8 bytes.
- The learning burst equals the address limit. Any smaller burst loses unmanaged VMs at a cold start, since they announce
  only five times. Repeats for an address that has a task, and addresses already in the rack, cost no token.
- A reflector cannot skip a record past its limit: the next barrier would acknowledge it as durable. It closes the session,
  which hurts the switch's other racks, so its limit is 16 times the switch's and only a faulty switch reaches it.
- The address limit was the exception: one tenant segment could fill a rack, and every other tenant's move into it was refused. A full
  rack now admits small tenant segments up to twice the limit. Reserving part of the limit instead would refuse a rack with one large tenant early.
