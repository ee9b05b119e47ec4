# After a replica fails, the next is in the same site although another remote one works

Found by an independent tester (a model), from the code. It breaks C19.

## Fix

`replicate` took the candidate at the index of its attempt, but the failed reflector had left the list, so one was passed over. It now takes the first that it has not asked. Test: `TestSecondReplicaIsInAnotherSiteToo`.
