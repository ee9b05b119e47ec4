# A guest's fragments fill the host's reassembly queues

- **Promise:** H1, H25.
- **Trigger:** An `--interface` guest behind an accepting tc filter broadcasts 6,000 first fragments.
- **Got:** The host receives 0 of 5 fragmented datagrams from the underlay, and another tenant's guest behind such a filter delivers 0 of 5 fragmented broadcasts. 0.4 fails too.
- **Cause:** As in [the joined fragments](reassembly-joins-fragments-of-two-tenants.md), the macvlan queues them in the host's network namespace. `/proc/net/sockstat` shows the 4 MiB of `ipfrag_high_thresh` in use.

Found by a tester (a model). `test/bugs/isolation/guest_fragments_block_host_reassembly.py` failed in 5 of 5 runs, and its control passes.

From Linux 6.6 it is fixed by [the program that drops those fragments](reassembly-joins-fragments-of-two-tenants.md).
