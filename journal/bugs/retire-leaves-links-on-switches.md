# retire_leaves_links_on_switches

- **Promise:** O6.
- **Trigger:** A switch dies, all reflectors restart together, and then the switch is retired.
- **Expected:** Its links are removed from every node.
- **Got:** Exit 0, but the switches still list it after 20 s, five retention periods: `show es --rack 1` prints "10.0.0.1 up (unreachable)". It is not a next hop.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The reflectors do not restart.
- **Cause:** Attachments are not stored, so only switches hold those of the dead one. internal/daemon/retire.go, `listRetiredLinks`, and internal/reflector/retire.go, `RemoveAttachment`, remove only what the reflector knows.
- **Suggested fix:** Send the switch's racks from the inventory, and merge a removal without an earlier record.
- **Same mistake:** `retire --rack` of a rack whose switches are dead.

## Fix

The command collects the links of the targets from the inventory and from the switch that has run the longest. It sends a reflector those of which that has no record, in the new key `links`, and the reflector merges a removal for each.
Cost: a reflector of 0e3c786 refuses that key, so in this case it must be upgraded first.

Found by an independent tester (a model). `test/bugs/operator/retire_leaves_links_on_switches.py` shows it.
