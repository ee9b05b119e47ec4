# `show ip` lists the bindings of a retired rack

- **Promise:** O6, C32.
- **Trigger:** A guest announces a second IPv4 address. Its rack process is killed, and `retire --rack 1 --admin ...` exits 0.
- **Expected:** The binding is no longer listed.
- **Got:** 10 s later `show ip` lists it in rack 1. ARP requests correctly get no reply.
- **Runs:** 3 of 3 at 0e3c786.
- **Control:** No second IP is announced. Passes 2 of 2.
- **Cause:** `WithdrawAddress` (internal/reflector/retire.go:9) withdraws only the address record.
- **Suggested fix:** Withdraw the bindings with their MAC, or omit bindings of withdrawn MACs from the query.
- **Other places:** Probably `forget`; not run.

## Fix

`retire` also withdraws the bindings of the rack whose MAC has no live address. One whose VM has moved stays, since a migration does not change a binding's rack. `forget` withdraws the MAC's bindings if no switch of its rack is heard. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/retired_binding_stays.py` shows it.
