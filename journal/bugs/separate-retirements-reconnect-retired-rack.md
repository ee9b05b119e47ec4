# Two retirements reconnect a retired rack
**Promise:** S1, C21, O8. Found by a tester (a model).

**Showed:** a rack's process, its switch and one reflector are down. `retire rr-2` and then `retire --rack 3` are both accepted, although `retire rr-2 --rack 3` is refused.
The VNI goes to a tenant in a rack with links to that switch and another. The three boot with their old files. After 33 s a guest of the retired rack and the next tenant exchange datagrams. c4f755eb fails too.

**Cause:** `requireReachableNodePerLink` checks only the racks of the same command, against the reflectors that the inventory still has. The first command has no rack, and the second does not know that the skipped switch's file has `rr-2`.
The leak is then [that of a retired reflector](retired-reflector-reconnects-retired-rack.md).

**Not fixed.** The inventory could keep each retired reflector until its skipped switches have their new files.

**Test:** none. `storage/retired_reflector_reconnects_retired_rack` with these two commands shows the leak in 6 of 9 runs. In the one other run that was examined, the switch still had no table after 48 s.
