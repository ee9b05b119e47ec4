# A call at a distant reflector is undone by an earlier one

Found by a tester (a model): with one site 150 ms away, `delete` and then `create` both exited 0 and the network was gone, in 27% of the pairs. Cause: the second reflector lacked the first call, took the second for a repetition, and wrote nothing.

Fix: [each call is a round of a quorum](../network-calls.md), also one that writes nothing. Tests: `networks/network_call_at_distant_reflector_is_lost`, `voting.TestRandomSchedulesAreLinearizable`.
