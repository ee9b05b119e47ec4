# A rack process restarts without loss

A restart of a rack process lost its guests' frames for 2 s with 600 ports, and for 25 s with 2,000. `evpn restart` already replaced the program by `execve`, but closed everything first.

## Options

| option | result |
|---|---|
| Start a second process, and pass the descriptors over a Unix socket while the first still forwards | Not built. Two processes would own the VM store and the same BFD sessions for a while, and systemd's main PID would change |
| Keep only the descriptors across `execve` | Not built alone. Frames wait in the kernel, but the new program's BFD starts Down, so each switch withdraws the link and drops what arrives until the handshake ends |
| Keep the descriptors and the BFD sessions | Chosen |
| Pass all of the rack's state | Not built. It would be a second way to restore a VM, beside the store that a crash needs anyway |

The old program advertises a longer BFD interval, so the switches wait for 5 s. The new one restores its VMs from the store, as after a crash, and then treats each inherited link as one that has just come up at a
restarted switch. So it announces every VM, and no rule of the switches changes. It also inherits fabric time and each link's token, because a switch whose link did not flap repeats those only every 20 s.

A binary of another session version would keep the sockets open without using them, and then fail to bind. So the handover needs an equal version. If the one BFD packet is lost, the restart is an ordinary one.

## Measurements

2,000 idle veth ports, 1,000 pings at 4 ms in each direction, on 4 cores of a busy host whose other tests also took the kernel's RTNL lock.

| | restart: longest gap | pings that arrive | crash: longest gap |
|---|---|---|---|
| 0.3, from an earlier report | 24 to 29 s | | |
| descriptors and sessions inherited; the address dump filtered by interface | 3.8 to 4.6 s | 789 to 1,000 | 19.9 s |
| an inherited device is not set up again; one pair of netlink sockets per namespace | 0.53 and 0.59 s | 1,000 | 7.3 s |

The quadratic cost was `netlink.AddrList`, which dumps every address of the namespace and filters afterwards. The kernel filters only under `NETLINK_GET_STRICT_CHK`.
What remained was 1.9 ms per port for some 16 netlink requests, and at 4 s the kernel's queues overflowed. A device that the previous program had in use needs none of them: the check of each second follows anyway.

## Frames that the process holds

The first version lost the queue of an egress rate, and that of an inactive port. Both are now part of the handover. Sending the first one before the exit was rejected: up to 8 MB at once would overflow the switch's socket.

A migration lost the egress queue too, which lasts 2.6 s at 100 kbit/s. It now drains at its rate after the guest has left. Those frames are marked as a managed VM's, so that no switch learns from them.
Frames that could claim an address in the old rack are still dropped: control protocols, and those from a further MAC, which the destination would take for a failover.

## A crash

The goal is 1.5 s with 2,000 ports. I had attributed the exit of 3.5 to 4.9 s to the RTNL lock, and the start to the netlink requests. A profile showed half of the start in `fib6_walk` instead: at each change of a
device's carrier, and at each `TUNSETOWNER` and `TUNSETPERSIST`, the kernel walks every IPv6 route of the namespace, and each port adds some. `addrgenmode none` does not prevent that, but `disable_ipv6` does.

The other half repeated the checks of an attach, which a planned restart already skipped. Now a restored device is only attached again, and the check of each second repairs it as it would have in the old process.

| 2,000 ports, on 4 cores of a busy virtual machine | exit | from there to the first reply, with 0.1 s of `RestartSec` | longest gap |
|---|---|---|---|
| veth, before; four runs | 1.6 to 3.3 s | 3.5 to 6.0 s | 5.0 to 9.4 s |
| veth, both changes; eight runs | 0.45 to 1.28 s | 0.37 to 0.46 s | 0.82, 1.02, 1.42, 1.49, 1.63, 1.68, 1.70, 1.72 s |
| TAP devices in 2,000 namespaces, with the checks but no netfilter socket; two runs | 1.1 and 1.5 s | 0.83 and 0.96 s | 1.9 and 2.5 s |
| the same without the checks; one run | 1.2 s | 0.52 s | 1.7 s |

The two changes were not measured apart, but only the first can shorten the exit. A planned restart fell from 0.5 to 0.2 s, because the identity check no longer reads the link.

**So the goal is met in 4 of 8 runs.** What remains is `synchronize_net` in the last close of each TAP descriptor: one expedited RCU grace period under the RTNL lock, so threads cannot overlap them.
A program that only closes such descriptors takes 0.35 to 0.67 ms for each here, and 0.03 to 0.07 ms to open one. It has not been measured on an idle or a physical machine.

| way to avoid the close | why it was not built |
|---|---|
| systemd's descriptor store | the right one, and it would keep the guests' frames too. No test runs under a real systemd, and each release of a device would have to wait for an asynchronous removal |
| a child process that holds duplicates | the unit's `KillMode` ends it with its parent |
| one TAP device for all interfaces of a namespace | each guest needs its own queue, for fairness |
