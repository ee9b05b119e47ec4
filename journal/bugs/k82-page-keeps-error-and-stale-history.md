# K82: the live page kept an action's error, and showed a stale reflector's history

- **Found by:** an independent tester (a model), in Chromium.
- **Cause:** only a selection cleared the error of an action. `locate` took the heading from the newest answer, but the changes from the first reflector that it had asked.

## Fix

The error ends when the lab or the server is back (`test.TestPageShowsPartitionAndFollowsNewLab`). If another node has a newer record, the changes come from a reflector that has it, or are left out (the same test).
