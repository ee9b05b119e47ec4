# Review of three changes of tests in late fixes

Reviewer: a model, which wrote neither version. Each run was on a copy of a7c49262.

| change | needed | as strict as what it replaced |
|---|---|---|
| `store.faultModel.restartProcess` in ae70edd2 | no: the former model also passes 400 seeds. It answers [an earlier review](review-of-later-replaced-tests.md) | **yes, and stricter** |
| `TestShorterDatagramEndsACoalescedMessage` in 916d1ba3 | yes, by reading: a collision of the hash is allowed, and changes the count | **yes** |
| `lifecycleModel.startAgent` in a7c49262 | yes: without it `TestLifecycleModel`, its saved seeds and `TestInterruptedMigrationModel` fail | **yes** |

## The store's fault model

After a start that has lost commits, the former model dropped every earlier disk. This one drops only those with a later batch than the start has restored, so it keeps a superset. No assertion has changed, and 400 seeds pass.
`TestStoreOfLateMountIsNotReplaced` keeps its two cases, and has three more.

| variant | result |
|---|---|
| the store skips `checkLastCommit` | 83 of 100 seeds fail, and 82 in the former model |
| a gap includes the restored number | 94 of 100 seeds fail, and the unit test |
| a start ignores `HISTORY` | only the unit test fails |
| the model drops no disk | 123 of 400 seeds fail, so it needs a filter or another expectation |

**A gap remains.** The model never mounts a disk that it has dropped, where it could require a refusal that leaves the disk unchanged. So it has less coverage than before e52f9906, and none of the purpose of `HISTORY`.
Neither test starts from a backup, which has [a bug](bugs/late-mount-after-restore-discards-store.md).

## The test of coalescing

The assertions are unchanged, the extracted `hashDestination` is the same expression, and 1,500 runs pass. The test leaves out only the pairs of ports for which its count was wrong.
It now uses the product's hash to choose its input. A hash that ignores the port still fails it, but as `too many open files`, because the loop has no bound and keeps each socket.

## The lifecycle model

Only the setup has changed: an agent gets the racks that its host has, as in a real process. Before 89e6f75a it asked the host for them. An agent that restores no VM fails `TestLifecycleModel` and both saved seeds.
The model never changes a process's racks, before or after, so it does not cover [dormant records](dormant-racks.md).
