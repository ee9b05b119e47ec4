# The first port of a rack leases from the tenant's server

**Found** by a tester (a model).

**Cause:** a rack without ports reported no subnet until a switch polled it. For up to 1 s it bridged DHCP, and the guest took an address that its port then dropped for the whole lease.

**Fix:** a rack reports each new tenant segment once, as soon as a switch has a reflector, whether or not it knows of a network. The answer needs no disk, so it precedes the state `durable`. It costs one datagram per link and new tenant segment, also without networks.
If that exchange is lost on every link, or the guest asks before its VM is durable, a request can still be bridged until the next poll.

**Tests:** `forwarding/first_port_of_rack_leases_from_tenant_server`, `TestFirstPortAsksForItsSubnetOnceOnEachLink`.
