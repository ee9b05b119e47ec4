# DHCPv6 requests take a rack process down

Found by a tester (a model): 20 requests a second failed both links, and another tenant lost 475 of 476 datagrams. Cause: the library parses every option, and expands a name with compression pointers in cubic time: 56 ms for one frame.

Fix: the library gets only the four options that the answer needs, and of an IA_NA only its addresses, without their own options. Dropping just the domain list would have left the other options with names, and those nested in an IA_NA or a relay message.
DHCPv4 is parsed lazily, and no option with a name is read.

Tests: `isolation/dhcpv6_name_stalls_rack_process`, and the seeds of `dhcp.FuzzAnswer`, which bounds the allocations by the frame's length. `portpolicy.FuzzDecodersTakeLinearTime` covers the other decoders.
