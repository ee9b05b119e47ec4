# An ICMPv4 redirect in the gateway's name diverts a guest

Found by a tester (a model): a guest without `--ips` drew a neighbor's routed packets. Cause: [the decoder of claims](../claim-decoder.md) ignored IPv4.

Fix: a port drops a redirect whose source is its gateway, and any that it sends through the gateway, which could name that of another subnet.
It is no `IPClaim`: it maps no IP to a MAC, and the redirects of a tenant's own routers would then wait for a switch's review. Test: `isolation/icmp_redirect_takes_gateway`.
