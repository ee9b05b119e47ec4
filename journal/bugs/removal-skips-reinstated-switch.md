# A removal skips a switch whose retirement was undone

Found by a tester (a model) in [the wait for removals](../vni-release.md): `remove-subnet` succeeded, and 20 of 20 datagrams reached the former network.

Cause: I had kept the rule of 0.4 that a switch with only removed attachments is retired. One that is configured again, and still cut off, has just those.

Fix: every configured switch must answer. A retirement removes it from the configuration anyway. Tests: `isolation/removal_skips_reinstated_switch`, `reflector.TestReassignmentRequiresRemovalAtEverySwitch`.
