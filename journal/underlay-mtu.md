# Underlay MTU and flow hash

**Problem.** Frames were limited to 1,404 bytes. `attach` refused an MTU of 1500, and a guest that set it later completed the TCP handshake and then
stalled, with only a counter to show why.

Only the chosen options were built.

| question | chosen | rejected |
|---|---|---|
| Where the limit comes from | a setting, 1500 by default | the local interface's MTU: it says nothing about the path, and on loopback it would admit frames that fail after a migration to another host |
| An oversize packet | ICMP from the packet's destination address | fragmenting the tunnel packet: it hides the mistake, and one lost fragment loses the frame; clamping the TCP MSS: it leaves UDP broken |
| Who answers | the first node that the frame does not fit: rack, ingress, egress, or the switch that gets it from a third party | only the rack: during a change of the setting, nodes differ, and a third party's host has 1450 |
| Inside one rack | the same limit | none: the path MTU would fall at a migration |

The driver coalesced only datagrams of up to 1,472 bytes, which would have sent every full-size frame of a 1500-byte guest with its own pass through the kernel. It now bounds the
coalesced message instead. One TCP stream of 50 MB between TAP devices, through two racks and two switches on one shared AMD EPYC VM, two runs each (`go test ./test -run UnderlayMTU -v`): 0.9 and 1.3 Gbit/s at a
guest MTU of 1500, and 3.2 and 5.4 Gbit/s at 9106.

The flow hash shares the IP parser. It covered only whole IPv4 UDP datagrams: 128 TCP, SCTP, ESP or IPv6 flows had one hash. It uses ports in preference to the IPv6 flow label, which Linux changes after a
retransmission timeout. No fragment uses ports, so the fragments of a packet stay in order. `BenchmarkHashFlow` fell from 35 ns to 15 to 17 ns, because it no longer decodes a whole datagram, and the value for IPv4 UDP is unchanged.
