# A released copy is dropped although its holder has a newer location

- **Found by:** the simulator, `--focus dense` seed 20000074, as `isolated_drops`. The seed shows it only under some timings.
- **Cause:** a VM had migrated to the rack of a frame's sender, and on to a third rack. Its old rack returned a `Nack` with the first target, and the ingress dropped the released copy by the split horizon.
  The ingress had learned the third rack since it had sent the frame, but only an egress compared a released copy with its record.

## Fix

If the target is the frame's source rack, the holder first applies its own newer record. The copy is still released once, and never to the excluded rack. It costs nothing.

`TestCopyForItsSourceRackFollowsNewerRecord` shows the fix.
