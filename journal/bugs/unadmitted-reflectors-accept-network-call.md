# Commands take reflectors that no switch uses for the fabric

- **Promise:** R3.
- **Trigger:** One edit of the inventory replaces every reflector, and the new ones are started. A command reads that inventory.
- **Got:** `network create` accepts an L3 VNI in use, and `network list` exits 0 without the existing network.
- **Cause:** The new reflectors are a whole mesh with a quorum, and cannot tell this from a fabric's first start.

## Fix

Only the switches can tell. If the selected reflector hears no switch, the command asks up to 64 of them. It fails if one has sessions only with reflectors that the inventory lacks.

Rejected: letting no reflector vote before it has heard a switch. Networks can be created before any switch runs, and while all are down.

Cost: one more round of requests, only while no switch is heard. A program that calls the new reflectors directly is not protected.

Found by a tester (a model), as a lead. `test/bugs/operator/unadmitted_reflectors_accept_network_call.py` shows it.
