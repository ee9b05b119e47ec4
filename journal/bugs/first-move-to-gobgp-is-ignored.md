# The first move of a VM is ignored if its new VTEP's speaker is GoBGP

Found by an independent tester (a model). `test/bugs/gateway/first_move_to_gobgp_is_ignored.py` shows it.

- **Promise:** B3 and X11, with a speaker that the docs name. The gateway follows RFC 7432 section 15; the wrong number is GoBGP's.
- **Trigger:** a VM that has never moved is detached for a migration. gobgpd 3.10, whose VTEP address is above the switches' router IDs, then advertises its MAC.
- **Expected:** the switches locate the VM at the VTEP.
- **Got:** they keep the old rack, in one run for all 150 s observed. It presumably lasts until `address_timeout`. The reflector logs no warning.
  Managed and unmanaged VMs are affected, and so is a plain detach of an unmanaged one. A plain detach of a managed VM is not.
- **Runs:** 3 of 3. **Control** (the VM has moved once within the fabric): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2.
- **Cause:** `replaceMACRoutes` (internal/interop/gateway/encode.go) omits the MAC Mobility community while the number is 0. GoBGP counts a missing community as -1, and so advertises 0. The tie goes to the lower next hop, which is ours. No switch is asked to probe the VM.

## Fix

A first advertisement has no MAC Mobility community, so a route with one reports a move. `isOutranked` lets it replace a record that has never moved, whatever the next hops are, as GoBGP's `handleMacMobility` does.
The old rack's switches then probe the VM. If it answers, they reclaim it with the number 1, which wins.

**Cost:** a speaker that adds the number 0 to first advertisements takes a duplicate MAC until that probe is answered, as one with a lower next hop always did.
A tie between two third parties still goes to the lower next hop, because nothing can probe their hosts. So does a route without the community, which GoBGP sends if it has not had ours.

**Failed attempt:** 5808967 exported the community with the number 0 too. GoBGP then [deleted its own route](gobgp-withdraws-vm-after-session-outage.md) after a session outage, so that was undone.

Go test: `TestFirstMoveWithNumberZeroTakesAddressOnce`.

## A first move without the community

GoBGP sends no MAC Mobility community if it has not had our route, and that move tied too (`test/bugs/gateway/first_move_without_mobility_is_ignored.py`). No route tells it from a duplicate MAC; only the VM can.

| option | result |
|---|---|
| ask the old rack first, and follow the route if the VM is silent | needs a new request and reply between a gateway and switches that have no session with it, and a timer for "silent" |
| let any live route take a record that has never moved, and rely on the probe and reclaim that follow every move | chosen. It deletes `isMove`. In 6 trials with a live duplicate and a datagram every 5 ms, 5 lost none and 1 lost one |

So a duplicate now costs a live VM one round trip of its probe, once, whatever the VTEP's address is. Before, it did so only for a lower address. `duplicate_route_leaves_live_vm_its_address.py` bounds that cost.
