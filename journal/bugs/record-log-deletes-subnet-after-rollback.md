# The record log deletes a subnet at the upgrade after a rollback

**Promise:** R3, O35. Found by a tester (a model).

**Showed:** a subnet was removed under 0.5. The fabric went back to 0.4 with its backup, as the changelog says, and a new guest was routed in the restored subnet. The next upgrade deleted that subnet, and every node was settled. It is a regression of 9ba409b0: a7c49262 passes.

**Cause:** 0.4 leaves the record logs in place, and the rollback's steps do not delete them. The logged tombstone supersedes the restored record at the next start of 0.5, however much later.

**Fix:** a store without the guard file was last written by an earlier release. The reflector keeps that commit's time in the guard file, and sends it in NetworkDigests.
A switch merges its logged removals only at its first session, and cancels those before that time. A restored backup states no time, so a removal still holds after a late restore.
The cost: 8 bytes per session, and each restart of a switch cancels and logs again the tombstones from before the upgrade.

| other option | why not |
|---|---|
| a step in the changelog that deletes the logs | the first fix. It depends on the operator |
| detect 0.4 on the switch | 0.4 changes no persistent file there, and a switch may have been down for the whole rollback |
| give the records of an upgraded store new sequence numbers | a reflector that has missed a removal under 0.4 would revive the subnet |
| the switch defers its removals until a reflector has heard the mesh | reasoned: in an upgrade in two halves, a reflector without a disk serves before it can hear one that has its disk. And a reflector with a complete mesh takes copies only as a session opens, so each switch would reset its sessions in every recovery of lost tables |
| a reflector refuses a tombstone from before that time | it may be a removal under 0.4 that this reflector has missed, and refusing that joins two tenants |

**Remains:** a switch whose first reflector has neither its disk of 0.4 nor heard one that has.

**Tests:** `storage/record_log_deletes_subnet_after_rollback`, `edge.TestRemovalIsCanceledIfAnEarlierReleaseHasRunSince`, `store.TestStoreKeepsTheLastTimeOfAnEarlierRelease`, `reflector.TestSwitchIsToldTheLastTimeOfAnEarlierRelease`.
