# refused_apply_disconnects_guests

- **Promise:** O18, O19, O20.
- **Trigger:** The inventory moves a rack that has a TAP guest to another rack process. `config apply -i`.
- **Expected:** The refusal changes nothing.
- **Got:** Exit 1, "rack 3 has VMs with TAP devices", but only after the switches have saved links to the new process. The guest has no network from then on, and `vm list` still says `durable`.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. An empty rack is moved.
- **Cause:** The compare phase returns before the node's refusals are evaluated (internal/daemon/reload.go:92). The add phase already replaces a link's address (internal/config/transition.go:30). `checkRemovals` accepts a rack that any process hosts.
- **Suggested fix:** Evaluate the rack process's refusal in the compare phase. Refuse, before any change, a new link address for a rack that has addresses.
- **Same mistake:** By the code, attached VMs without a device are dropped with exit 0.

## Fix

Before any change, the rollout asks each node that differs for its links. It refuses a new address for a working link of a rack with addresses, a removed rack with devices, and a moved rack with any VM.
The checks use existing queries, so they work with nodes of the release. Cost: a rack must be empty to move to another process, also of the VMs that the inventory lists.

Found by an independent tester (a model). `test/bugs/operator/refused_apply_disconnects_guests.py` shows it.
