# A detach directly after `vm prepare` loses frames

- **Promise:** H8: a detached source counts as paused. Also at 0e3c786.
- **How it showed:** With 40 ms between the sites, 8 or 9 of 360 frames from the destination rack are lost per migration. A detach after `pause` lost none.
- **Cause:** As in [early-pause-loses-frames](early-pause-loses-frames.md), whose fix made only `pause` wait for the frames in flight.

## Fix

Found by an independent tester (a model); the script was written again from its report.

`prepare` itself returns after those 500 ms, which covers every way in which the port can stop. A wait in `detach` would lengthen the outage of a stopped guest, and miss a deleted device.

Cost: `prepare` takes 500 ms, during which the guest runs.

Tests: `test/bugs/lifecycle/early-detach-loses-frames.py`, `TestDetachResponseActivatesPortWithHigherSequence`.
