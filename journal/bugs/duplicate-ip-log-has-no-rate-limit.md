# `duplicate IP address` was logged without a rate limit

Found by an independent tester (a model): 11,000 records in 50 s. Each reclaim that lost again was logged.

## Fix

A switch logs it at most every 10 s per rack, like a refusal. `edge.TestDuplicateIPsAreLoggedOncePerInterval` shows it.
