# A reflector that missed a removal routes the reused VNI

Found by a tester (a model): after its site restarted in a partition, a VM of red got 20 of 20 replies from blue. Cause: the reuse was checked only against switches, which store nothing.

Fix: [every reflector must have synced the removal](../vni-release.md). Tests: `isolation/old_reflector_routes_reassigned_vni`, `reflector.TestRemovalAwaitsEveryReflectorAndItsSwitches`, `reflector.TestReflectorReportsOnlyAfterItsSync`.
