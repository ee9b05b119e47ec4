# A burst of calls over TLS is dropped

Found by a tester (a model).

- **Symptom:** Of 1,000 concurrent attaches, 400 to 490 ended in EOF or a reset.
- **Cause:** Beyond 512 connections, each that had waited for its client for 250 ms was closed. A client that makes 1,000 handshakes at once is that slow.
- **Fix:** Such connections no longer count towards the 512, since their goroutines are blocked. They are closed only beyond 4,096 of them. A longer delay was rejected, because stalled clients could then lock out others for that long. Cost: the memory of up to 4,096 idle connections.
- **Tests:** `test/bugs/clients/tls_burst_drops_calls.py`, `TestSlowClientsAreEvictedButRunningHandlerIsNot` with the new limit.
