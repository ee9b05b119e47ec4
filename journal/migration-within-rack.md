# Live migration within a rack

`vm prepare` to the VM's own rack was refused, because a rack has one entry per address. The workaround, a detach and an attach after the switchover, lost 15 of 1,000 pings, and left the VM without a network if its agent stopped in between.

| option | result |
|---|---|
| A second, inactive entry with the same key in the rack | Not built. Every table of the rack and the store is keyed by address, and the activation would announce a new location epoch although nothing has moved for the switches |
| Deliver to both devices until the RARP | Not built. The stopped destination would later read frames that the source has answered already |
| The agent keeps a standby device, and replaces the port's device | Chosen. The rack gains one method, and no message changes |

A pause replaces the port's device by a queue. The switch to the new device does not wait for the disk: the record has both devices from the `prepare` on, so after a crash the guest's next frame repeats it.

One step differs from a migration between racks: the source's `detach --migration` names the same VM, and would remove it. The client's `Finish` and `Cancel` therefore leave it out.
