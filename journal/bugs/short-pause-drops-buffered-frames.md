# A short pause drops frames that the buffer has kept

Found by a tester (a model) in [the fix for floods of full frames](full-size-flood-drops-other-tenant.md): 21% of a burst that had filled 85% of a paused switch's buffer.

Cause: from three quarters, shedding skipped the 50 ms that let a node work off a pause. Fix: it skips them only if the oldest frame is under 8 ms old, and another tenant has frames.
Without that second condition 1 of 4 runs still failed, presumably at the next node, which gets the released burst at the rate of a flood.
Tests: `forwarding/short_pause_drops_buffered_frames`, `shedding.TestPauseThatNearlyFillsTheBufferLosesNothing`.
