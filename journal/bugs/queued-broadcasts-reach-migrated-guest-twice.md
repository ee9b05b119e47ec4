# A migrated guest gets queued broadcasts twice

Found by an independent tester (a model), also at 0e3c786. It is [K23](migrating-guest-gets-broadcast-twice.md) with a longer delay, and that file has the attempts.

- **Promise:** H18.
- **How it showed:** The destination's switches are stopped for 450 ms, less than their failure detection. The guest reads 20 broadcasts at the source, migrates, and reads all 20 again.
- **Cause:** The new rack's copies waited in a queue, and it cannot know what the guest has read.

Test: `test/bugs/lifecycle/queued-broadcasts-reach-migrated-guest-twice.py`.
