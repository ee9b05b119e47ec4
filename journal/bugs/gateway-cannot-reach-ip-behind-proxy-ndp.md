# The gateway misses an IP that a guest proxies

See [IPs that get no binding](gateway-misses-ips-beyond-binding-limit.md).
