# A guest's only IPv4 address never times out while its MAC is alive

- **Promise:** H17.
- **Trigger:** An unmanaged guest without `--ip` removes its IPv4 address, as after a DHCP release, and keeps sending other frames. `address_timeout` is 4 s.
- **Expected:** The IP is withdrawn after `address_timeout`.
- **Got:** After 20 s a switch still answers ARP for it, for a guest with IPv6 and one without. Only the verification after that wrong answer withdraws it.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The guests' interfaces go down, so the MACs time out. Passes 3 of 3.
- **Cause:** `refreshBindings` (internal/edge/learning/prober.go:181) probes `Address.IP` only for a MAC with a binding. With one, `expireIP` learns the address again, but `LearnSource` (internal/edge/learning/learn.go) falls back to `record.IP`, so the same IP is advertised again under new numbers.
- **Suggested fix:** Call `withdrawIP` in `expireIP` for `Address.IP` too, and age that IP without a binding.
- **Other places:** A managed VM's `ip` also stayed in its route, in one run.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/removed_ipv4_never_times_out.py` shows it.

A rack answers an aging probe for the MAC alone if the guest sends any other frame first. Such an answer now starts the aging of `Address.IP`, which ends at the first answer at that IP.
At its timeout the switch sends a tombstone for the IP, and learns the address again without it. A tombstone alone would not do: it is collected, and the address would then be answered again.
If the guest misses that probe, the next timeout renews the tombstone and tries again.

**Cost:** one more probe and reply per aging pass for a guest whose other frames overtake its ARP reply.

**Not changed:** the `ip` of a managed VM without bindings is not aged, because its rack answers the probes, and probing the guest too would double the steady-state datagrams.
The manual requires that `--ip` stays with the VM. The first request still withdraws it.

**Test:** `sim.TestRemovedIPv4LeavesTheRoute`.
