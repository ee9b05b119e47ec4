# Concurrent listings grow and stall a reflector

Found by a tester (a model). It is also in 0.4.

A reflector has 100,000 addresses. 64 clients each request `/v1/addresses/page` with the largest `limit`, 100,000, and do not read the response yet.
The reflector grew from 100 MB to between 1.4 and 1.8 GB, and `/healthz` took 0.3 to 1.2 s. Sessions were suspended in some runs. With a `limit` of 1,000 it did not grow, and answered in 16 ms.

**Cause.** Each call collected and encoded its whole response at once, in competition with the event loop, and kept it until its client had read it. Only the limit of connections bounded their number.

**Fix** (`internal/admin/listings.go`). Two listings of addresses, bindings, networks or routes that may exceed 1,000 records are collected and encoded at a time. Their unread responses may take 128 MiB, and a further one above 256 KiB gets `busy`.
A client that reads nothing for a minute loses its response. In the same run the reflector grows to 254 MB instead of 1,413, the longest stall is 11 ms instead of 654, and 12 of the 64 calls are answered.

Rejected: a turn that lasts until the client has read lets two stopped clients block every listing. Shorter pages with `next` would change the API, and would not cover the other listings.

**Cost.** A burst of large listings from slow clients now needs retries.

**Test:** `admin.TestLargeListingsAreBounded`.
