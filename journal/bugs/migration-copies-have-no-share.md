# One tenant's frames displace the retained copies of every other migration

- **Found by:** a tester (a model), by reading. It has not been shown on real processes.
- **Cause:** `packet.CopyBuffer` was one ring of 4,096 copies. A flood towards one migrating VM deleted the copies of other tenant segments before their `Nack` arrived, so their prepared moves could lose frames.

## Fix

Each tenant segment has its own ring, of at most as many copies as 8,192 leaves free. One alone still has 4,096.

**Cost:** twice the memory at worst, and map operations for each retained copy. `TestFloodOfCopiesDisplacesOnlyItsOwn` shows the fix.
