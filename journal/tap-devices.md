# TAP devices

- The descriptor is in the driver's epoll instance. A reader goroutine would need a hand-off to the loop per frame; it was
  not built. One iperf3 stream through two rack processes and one switch gave 1.03 Gbit/s (one run of 1 s, shared host).
- The device must exist and be persistent, and is opened inside its network namespace. A device that the rack created would
  vanish at a migration between processes, and the guest's addresses and TCP connections would lose their interface.
- The guest answers the probes of an unmanaged VM, so the test shows that a stock Linux kernel echoes the probe's MAC address.
- The TCP test cuts a link with routing rules in a namespace of its own, because the fault hooks exist only in a lab.
- A first version of that test waited for iperf3's "connected" line, which it did not flush, and hung. It now fixes the port.

## A device that QEMU has open

A single-queue TAP device has one reader. Only the last option was built.

| option | why not |
|---|---|
| a packet socket on QEMU's device | it gets the guest's 64 KB segments without checksums, and the host's stack answers the guest too |
| a Linux bridge with a second device | it learns, filters and needs a name per VM |
| **a second device, and tc redirection both ways** | the kernel segments for a device without offloads, and the host's stack sees nothing |

The filter is `u32`, because some kernels lack `matchall`. The deletion of QEMU's device is not visible on the second one, so it is polled once a second.

Any interface was accepted at first, so a mistyped name such as the host's uplink would have lost all of its input. Now only a TAP device or veth without an address or a bridge is.

The second device is persistent. The kernel takes 40 to 60 ms to delete one, and an exiting process deletes its own in sequence: 4.3 s for 100.

## Carrier during a migration

With `--tap`, the source closed the device and the destination opened it. Linux drops the carrier in between. keepalived took that for a fault, left the master state, and
waited three advertisement intervals. The MAC's location, which the test watched, hid most of that outage.

| option | longest gap of a 20 ms ping to the virtual IP, `advert_int 1`, four moves |
|---|---|
| close and open | 3.24 to 3.26 s |
| keep the device if both racks are in one process | not built: it leaves the usual case |
| a multi-queue device, which both can open | not built: the user would have to create it so, and the kernel would split the frames between them |
| **pass the descriptor over an abstract Unix socket in the device's namespace** | 28 to 43 ms |
| for comparison, `--interface` on a veth | 71 to 125 ms |

The source cannot know that a destination will come, so it closes the device after 2 s. A restart of the rack process still drops the carrier, because no process holds the descriptor.
