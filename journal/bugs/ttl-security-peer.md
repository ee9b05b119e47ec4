# A speaker with TTL security gets no session

- **Found by:** an independent tester (a model), from public bug reports.
- **Promise:** X4.
- **How it shows:** FRR with `ttl-security hops 1` drops every segment of a directly connected reflector.
- **Cause:** streams had the kernel's default TTL of 64, and RFC 5082 expects 255.
- **Fix:** every stream socket has `IP_TTL` 255. The listener passes it to its SYN-ACK and to accepted connections.

Test: `test/bugs/gateway/ttl_security_peer.py`.
