# TAP devices

- The descriptor is in the driver's epoll instance. A reader goroutine would need a hand-off to the loop per frame; it was
  not built. One iperf3 stream through two rack processes and one switch gave 1.03 Gbit/s (one run of 1 s, shared host).
- The device must exist and be persistent, and is opened inside its network namespace. A device that the rack created would
  vanish at a migration between processes, and the guest's addresses and TCP connections would lose their interface.
- The guest answers the probes of an unmanaged VM, so the test shows that a stock Linux kernel echoes the probe's MAC address.
- The TCP test cuts a link with routing rules in a namespace of its own, because the fault hooks exist only in a lab.
- A first version of that test waited for iperf3's "connected" line, which it did not flush, and hung. It now fixes the port.
