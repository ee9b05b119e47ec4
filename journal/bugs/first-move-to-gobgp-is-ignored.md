# The first move of a VM is ignored if its new VTEP's speaker is GoBGP

Found by an independent tester (a model). `test/bugs/connectors/first_move_to_gobgp_is_ignored.py` shows it.

- **Promise:** B3 and X11, with a speaker that the docs name. The gateway follows RFC 7432 section 15; the wrong number is GoBGP's.
- **Trigger:** a VM that has never moved is detached for a migration. gobgpd 3.10, whose VTEP address is above the switches' router IDs, then advertises its MAC.
- **Expected:** the switches locate the VM at the VTEP.
- **Got:** they keep the old rack, in one run for all 150 s observed. It presumably lasts until `address_timeout`. The reflector logs no warning.
  Managed and unmanaged VMs are affected, and so is a plain detach of an unmanaged one. A plain detach of a managed VM is not.
- **Runs:** 3 of 3. **Control** (the VM has moved once within the fabric): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2.
- **Cause:** `replaceMACRoutes` (internal/gateway/encode.go) omits the MAC Mobility community while the number is 0. GoBGP counts a missing community as -1, and so advertises 0. The tie goes to the lower next hop, which is ours. No switch is asked to probe the VM.

## Status

Open. 5808967 exported the community with the number 0 too, and the script passed. GoBGP then [deleted its own route](gobgp-withdraws-vm-after-session-outage.md) after a session outage, which is worse, so that was undone.
Not tried: let the rack's switches probe a VM when a third-party route loses only the tie.
