# The host joins the IPv4 fragments of two tenants

Found by a tester (a model). **Promise:** S1.

**How it showed:** two guests of one server had the same IP in different tenant segments, each behind an accepting tc filter. The first lost a fragment of a broadcast, and the second sent one with the same IP ID. Its neighbor got 1,200 bytes of the first tenant's payload.

**Cause:** a macvlan reassembles IPv4 multicast in the queues of the host's network namespace, whose key has no interface. A result above the MTU was dropped, but a smaller one was always forwarded.

**A failed attempt** made it common. cac8cab8 fragmented the larger results again, to fix `accepting_filter_drops_multicast_fragments`. It assumed that a reassembled packet is from one guest. It is undone.

**Fix:** before an interface gets its macvlan, a tcx program starts to drop those fragments. Redirecting them instead would bypass the other filter.

**Cost:** they are also dropped behind a filter that does not accept, and after the filter's removal, because the macvlan stays.

**Remains:** without tcx or `CAP_SYS_ADMIN`, a result within the MTU is still forwarded. No tc filter can precede one of priority 1, which `bandwidth` uses.

**Test:** `test/bugs/isolation/reassembly_joins_fragments_of_two_tenants.py`.
