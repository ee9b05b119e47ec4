# Short of CPU time, queries report live nodes as silent

- **Found by:** the developers (models).
- **How it showed:** with the race detector on two cores, 1,200 of 1,536 mock nodes still timed out after 30 s.
- **Cause:** a request left its slot after 20 ms, so 3,200 started per second whatever completed, and all shared the CPU until their timeouts.

## Fix

A request keeps its slot while more than 16 goroutines of the process are runnable. Unreachable nodes cost no CPU time, so they delay the others as little as before.
In the same setting no node is unanswered now. The first refresh takes 10.5 s, and later ones 2.1 to 2.4 s. Cost: a starved client is slower instead of wrong.
That is one run of `api/overview` against the mocks of `TestPageOfReferenceSizeNamesUnreachableSite`. No test in CI shows it, because the result depends on the load of the host.
