# A sibling's relay has a date from before a step back of fabric time

- **Found by:** `move-misordered-after-start-behind-long-delay.yaml`, timing stream 7.
- **Cause:** every reflector restarts behind a long delay, and takes a lower bound of fabric time, 360 ms back. A sibling without a reflector still has the former time, and dates a relay by it.
  It allows 100 ms for such a step. The receiver had the new time, so the frame seemed 260 ms later than it was, and outranked the VM's next rack.

**Failed attempt:** to allow 450 ms, the longest round trip, in every switch without a sample. That fixed the stream, but made a move late in `claim-by-clock-of-ended-sessions.yaml`.

**Fix:** the receiver knows how far its own clock has stepped back. It subtracts that from the relays of an unreachable sibling, and from all relays for 1 s after the step. Without a step it costs nothing.
A receiver that has restarted does not know the step, and then only the 100 ms apply.
