# A paused reflector reassigns the VNI of a cut-off switch

Found by a tester (a model): `add-subnet` succeeded, and 20 of 20 datagrams reached the former network. Cause: the reflector inferred what a switch had from when it noticed its loss.

Fix: [a node has a removal when it has said so](../vni-release.md). Tests: `isolation/paused_reflector_reassigns_vni_of_cut_off_switch`, `reflector.TestReassignmentRequiresRemovalAtEverySwitch`.
