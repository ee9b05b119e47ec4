# A gateway exports a reused IP with the deleted VM's MAC, and FRR sends to that

Found by an independent tester (a model).

- **Promise:** H17, X9.
- **Trigger:** No fault. An unmanaged VM that has migrated once is deleted. A new VM on other switches takes its IPv4 address, and sends three gratuitous ARPs.
- **Expected:** The later MAC wins, also at FRR.
- **Got:** The gateway exports the IP with both MACs. FRR keeps the deleted one, whose MAC Mobility number is higher, as a `NOARP` neighbor. 100 of 100 datagrams from its bridge's IP are lost in 10 s.
  With `neigh_suppress on`, its hosts get the wrong MAC too. By the code, that can last for `address_timeout`. Without the earlier migration, FRR took the new MAC.
- **Runs:** 3 of 3 fail. `--control`, which deletes a managed VM, passes.
- **Cause:** `snoopARP` (internal/edge/learning/snoop.go) starts a binding only if `HasOtherOwner` (internal/edge/tenants/owners.go) is true. That is false until a lookup at that switch has built the index.
  Without a binding, `listIPs` (internal/interop/gateway/export.go) exports `Address.IP` of both records.
- **0e3c786:** fails too.

Tests: `test/bugs/gateway/reused_ip_is_exported_with_deleted_mac.py`.

## Fix

A gateway exports an IP with at most one MAC. It counts the addresses of the fabric's own racks that have each `Address.IP` (internal/interop/gateway/claims.go).
While there are several and no binding decides, none is exported with that IP. The speaker then floods requests for it, as the switches do.

The higher sequence number does not decide, because a migration raises it and inherits the IP. Building the index at every switch would cost memory in each tenant segment, and would not cover a managed VM that sends no ARP.

Cost: one map entry per exported IP. `TestIPOfSeveralAddressesIsNotExported` fails without the fix.
