# The gateway misses an IP that has a virtual MAC

See [IPs that get no binding](gateway-misses-ips-beyond-binding-limit.md).
