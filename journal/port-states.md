# A port is not its guest

## Problem

The rack took an attached port for a running VM. A port is attached before its guest arrives, and stays after it has crashed or left. So a dead port reclaimed
its managed VM for ever, a destination took the traffic during the pre-copy, and frames from the source's rack went to the dead port.

## Design

A port is active, inactive, superseded or failed. Only a frame of the guest, or the orchestrator's `activate`, takes an address from another rack.

| choice | alternative | reason |
|---|---|---|
| A superseded port waits for a later frame | stop reclaiming a managed VM | a mistaken attach elsewhere would cut off a running guest for good. Now it costs one probe |
| An inactive port waits for RARP | any frame | an interface that gets carrier sends IPv6 frames by itself |
| A reclaim keeps the stay | a new stay | two live guests with one MAC would take turns without backoff |
| A further MAC floats and is probed on arrival | it moves with the port | two guests may be allowed one MAC, and only one has it |
| `sequence` is below 2^62 plus the time | a fixed bound | at any fixed bound, the next move is refused |
| `attach` announces at once and rolls back on a refusal | ask first | that would add a round trip to each migration's outage |
| One file per VM beside the admin socket, without fsync | one file; a `data_dir` | one file makes n attaches quadratic. The devices do not outlive the host, and a new required key would break old configurations |

A frame from a device is dated by the poll before the one that found it. The time of reading would date the frames that waited for a paused process after their guest had left.

## Probes and RFC 5227

A request from 0.0.0.0 for the address that a host is probing is a conflict, and systemd-networkd gave its address up.

| form | result |
|---|---|
| withhold probes while the guest probes | not built: a host listens for conflicts up to 1 s before its first probe |
| sender 169.254.255.1 | no conflict, but Linux drops it under `rp_filter` without a route, and it takes a neighbor entry |
| sender 0.0.0.0 with the guest's own MAC | no conflict, no trace. A macvlan in bridge mode loops the answer back to itself |

The guest gets the last form, and the second too once it has missed one.

## Measured

`go test ./test -v -run 'QEMU|EveryMAC'`, on a shared 32-core VM with software emulation:

| | |
|---|---|
| longest gap of a TCP echo stream, at rest and while the destination is prepared | 51 to 79 ms |
| across a live migration, QEMU's own downtime included, four runs | 90 to 269 ms |
| across SIGKILL and restart of the rack process | 211 and 217 ms |
| until a VRRP MAC and a macvlan have followed, twelve moves, with the command's own time | 63 to 252 ms |

With a TAP device in the guest's namespace the last took up to 1.2 s, because `migrate` dropped the carrier ([tap-devices.md](tap-devices.md#carrier-during-a-migration)).
