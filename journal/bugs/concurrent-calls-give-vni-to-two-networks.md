# Two simultaneous calls give one VNI to two networks

Found by a tester (a model): both succeeded in 8% to 31% of the rounds, with no fault. Cause: each reflector checked only its own table.

Fix: [one sequence of calls](../network-calls.md). Tests: `networks/concurrent_calls_give_vni_to_two_networks`, `voting.TestRandomSchedulesAreLinearizable`.
