# The MAC of an inactive port

## Problem

A port may list another port's own MAC, as an active-backup bond does. If that port was `inactive` or `failed` in the same rack, the backup answered 0 of 20 pings.
A rack has one entry per address, and the unused port held it.

## Options

None but the last was built.

| option | why not |
|---|---|
| the backup's frame activates the inactive VM | `vm wait` would report a migration as complete, and the orchestrator would detach its running source |
| a second table for inactive and failed VMs | the cleanest, but the admission, the migration's queue and the versions all find their VM by its address, so each would need both tables |
| **the port lends its entry** | |

During a loan the entry is an unmanaged VM, and the existing rule for a bond sends its frames to the backup. The port keeps its own VM, which is all that the API and the store see.
An operation on that VM, its guest's RARP, or the end of the backup puts it back. What remains: after such an operation, or a restart, the backup is reachable only once it has sent a frame.

Tests: `TestInactiveOrFailedPortLendsItsMAC`, and the script `inactive_port_blocks_shared_mac`.
