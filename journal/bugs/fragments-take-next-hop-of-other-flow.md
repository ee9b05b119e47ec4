# Fragments take the next hop of an earlier datagram with the same IP ID

Found by a tester (a model).

- **Promise:** R9.
- **Trigger:** Two VMs share a prefix. One client sends fragmented datagrams from many connected UDP sockets, without a fault.
- **Got:** About 1 in 500 datagrams reaches the VM that does not have its flow: 27 and 21 of 12,000.
- **Runs:** each run fails. `--control` passes.
- **Cause:** `fragmentFlows.hashFlow` never expires a slot, and prefers it to the ports of a first fragment. Each connected socket has its own sequence of IP IDs.
- **0.4:** misroutes 5,400 of 12,000.

Fix: a first fragment replaces the slot, unless a later fragment of its datagram is waiting for it. `irb.TestFragmentsKeepTheHashOfTheirFlow` has the case.

The test is `test/bugs/forwarding/fragments_take_next_hop_of_other_flow.py`.
