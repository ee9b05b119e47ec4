# One failing disk of three fails many calls

Found by a tester (a model): 6 to 12 of 20 calls exited 2 after 20 s. Cause: the command took the first reflector to answer, as for a query.

Fix: a change selects a reflector that votes and reaches a quorum (`Fabric.SelectVoter`). Tests: `networks/network_call_selects_failing_disk`, `operator.TestChangeAvoidsReflectorThatCannotVote`.
