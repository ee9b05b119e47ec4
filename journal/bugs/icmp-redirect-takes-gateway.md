# An ICMPv4 redirect in the gateway's name diverts another guest's packets

Found by a tester (a model). A guest without `--ips` sent one redirect from the gateway's IP to a Linux guest with default settings. All 20 of that guest's datagrams for another subnet then went to the sender (P3). 0.4 has it too. In IPv6 such a redirect counts as a claim of the gateway.

**Cause.** `DecodeIPClaim` finds no claim in an IPv4 packet, and only a port with `--ips` checks source IPs.

Not fixed. docs/hosts.md defines `gateway_claim` for ARP and neighbor discovery only.

Test: `isolation/icmp_redirect_takes_gateway`.
