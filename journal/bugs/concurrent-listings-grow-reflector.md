# Concurrent listings grow and stall a reflector

Found by a tester (a model). It is also in 0.4.

A reflector has 100,000 addresses. 64 clients each request `/v1/addresses/page` with the largest `limit`, 100,000, and do not read the response yet.
The reflector grew from 100 MB to between 1.4 and 1.8 GB, and `/healthz` took 0.3 to 1.2 s. Sessions were suspended in some runs. With a `limit` of 1,000 it did not grow, and answered in 16 ms.

**Cause.** Not profiled. Each call seems to hold its whole response, about 20 MB, and only the limit of 512 connections bounds their number.

**Fix.** None yet. Large listings could take turns.

**Test.** None is kept, because its memory and CPU time would disturb the tests with deadlines.
