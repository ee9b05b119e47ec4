# A macvlan joins the IPv4 fragments of two tenants

- **Promise:** S1.
- **Trigger:** Two `--interface` guests of one server are behind accepting tc filters, in different tenant segments, with the same IP. A broadcast of the first loses its first fragment, as in a policer. The second broadcasts a datagram with the same IP ID.
- **Got:** A guest of the second tenant receives the first one's last fragment as part of that datagram. `--ips` does not prevent it.
- **Cause:** From knowledge of the kernel, not traced: a macvlan reassembles multicast by `ip_check_defrag`, in queues of the host's network namespace whose key has no interface.
- **Earlier builds:** 0.4 leaks only a result within the MTU, as from a guest with an MTU of 576. Fragments of full size leak since cac8cab8, which forwards a larger result instead of dropping it.

Found by a tester (a model). Open. `test/bugs/isolation/reassembly_joins_fragments_of_two_tenants.py` fails in 5 of 5 runs, and its control passes.
