# A mistyped rack ID, or a retired one?

A start keeps the stored VMs of a rack that its file lacks. A tester (a model) showed that a new rack with a retired ID got them back, which [connected two tenants](bugs/readded-rack-reconnects-former-tenant.md).

| option | result |
|---|---|
| delete them at that start, as 0.4 does | a mistyped ID loses every VM |
| restore at a start, and at a reload if a device remains | the first fix. A retired rack's guests may keep their devices, and a replacement may arrive by a start |
| restore them as inactive ports | not built: the new rack would list deleted VMs, and a guest's RARP activates a port |
| ask the reflectors | not built: a start must work without them |
| **restore only if the ID replaces a substitute** | chosen |

A mistyped ID leaves another in its place, and the correction removes that. So the start that lacks a rack stores its *substitutes*: the configured racks without records. If one of them leaves while the rack is still absent, they are chosen anew.
When the ID returns and every substitute remains, the records move to `archived-` keys and are logged. Nothing connects or announces them; `vm attach` brings a VM back.

**Costs.** An entry that was omitted by mistake looks exactly like a retirement, so its VMs need `vm attach`. No command reads or deletes the archive. The store has two new kinds of key, and a start that writes one waits for a sync.

**What remains,** by reading. One change that both removes a substitute and reuses the retired ID looks like a correction, and restores the VMs. So does a retired rack that no start ever lacked. Telling those apart needs an identity of a rack beyond its ID.

A reviewer (a model) found the changed `TestStartWithoutRackKeepsItsVMs` stricter on lost data and weaker on leaks: it no longer requires that a replacing reload drops the VMs without a device. That is the remainder above. No test reads the archive.
