# A held recovery never gives a restarted switch fabric time

Found by the simulator: `final_mismatches` in `dense` seed 20001340. No reflector served after the last fault.

## Fix

A reflector that waits for the VMs of a rack establishes its clock once no source is awaited, so that the rack's switch can raise its link. A switch that started after the round had begun made
every reflector count as awaited until the next round, which cannot start while the first is held. The clock now waits only until each source is flushed or skipped. Test: the scenario `held-recovery-without-fabric-time`.
