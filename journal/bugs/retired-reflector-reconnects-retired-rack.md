# A retired reflector reconnects a retired rack
**Promise:** S1, C21, O8. Found by a tester (a model).

**Showed:** a rack's process, its switch and one reflector are down. `retire` refuses, and advises to retire the reflector too, which the operator does. The VNI goes to a tenant in a rack with links to that switch and another.
The three boot with their old files. After 33 s a guest of the retired rack and the next tenant exchange datagrams, in 5 of 5 runs. c4f755eb fails too.

**Cause:** the mesh refuses the retired reflector, but that skips the others after its timeouts and serves the switch alone. The switch then forwards between the retired rack and the remaining one, whose process still accepts it.
The test of [the refusal](skipped-reflector-reconnects-retired-rack.md) waits 5 s, and its next tenant has no link to that switch.

**Fix:** a retired reflector is no new file among the three. So `retire` also refuses while it would keep a silent switch of that reflector, or a silent process with another rack on that switch. It names them.
**Cost:** while such a node is down, a dead machine can be retired only together with it.

With all three retired, the former guest's broadcasts still reached the next tenant, in 3 of 3 runs: the old disk listed that rack for the VNI, and the other switches had kept the retired one's endpoint.
A switch now drops the frames of one whose every link is removed, as it always has after a restart (`edge.TestFrameOfRetiredSwitchIsDropped`).

A reflector that stopped serving when its peers refuse it would be stopped by outdated peers too, and never by a partition.

**Tests:** `storage/retired_reflector_reconnects_retired_rack`, which now accepts a refusal and then retires all three, and `operator.TestRetirementNeedsOneReachableNodePerLink`.
