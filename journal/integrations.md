# The CNI plug-in and the libvirt hook

## CNI

The port is a veth, not a TAP device in the container. It keeps its carrier through a crash of the rack process, which also holds no descriptor that keeps a deleted namespace alive.
The IPAM's addresses are declared by default, because any container could otherwise take another's IP. `allowAnyIP` is for routers.

The plug-in draws the MAC itself, with 46 random bits: the kernel's may be reserved, and a fixed first byte would make a collision likely in a tenant segment of 1.5M addresses.

## libvirt

libvirt 9.0 calls no hook at the source of a migration, and tells `release` no reason. So the source always detaches plainly. Its withdrawal has the source's sequence number, which the destination's claim outranks in either order.
No server needs another's certificate. The cost is that no `pause` keeps the frames of the downtime.

The TAP device exists only from `started`, which does not say whether the guest is incoming.

| option | fault |
|---|---|
| QEMU has `-incoming` | also true for a restore, whose first RARP precedes the hook |
| `migrate` adds a mark to the XML | the mark can reach the persistent definition, and a later boot would stay inactive |
| `migrate` writes a marker file | a migration that fails before `prepare` leaves it, with the same result |
| The marker and `-incoming` (chosen) | none known |

The test runs two real libvirtd. It first took 40 s per stopped QEMU: libvirtd was PID 1 of its namespace, and did not reap the daemonized process.

One gap remains. If a migration fails between the destination's RARP and libvirt's last step, the source resumes without a hook or a RARP, and an idle guest is unreachable until it sends a frame.
A rack could probe a superseded port when the address that has replaced it is withdrawn; that is not built.
