# The fault emulator acknowledges data on a closed connection

Found by random simulation: `dense` seed 100012397, at 9b0f4c1. [Corrected since](../observed-routes.md#the-emulator). It was an error of the lab's TCP model, in `internal/lab/conditions`.

**Got:** both reflectors finish their recovery 6.4 s after the last fault, so restarted switches are late for the final check (`final_mismatches`).

**Cause:** 50% loss puts a reflector's stream to one switch into a backoff of seconds, and the reflector is then paused for 6 s. When it resumes, it closes that suspended session.
The emulator queues the close behind the next retransmission, and counts the switch's KEEPALIVEs as acknowledged until then. So the switch keeps its session and does not dial.
It still answers probes, and the recovery waits for it, at most until its exclusion after 6.5 s.

Linux answers data on a closed socket with a reset, even with unsent bytes, as a test on loopback confirmed. The switch's next KEEPALIVE would end the session within 2 s.
A kernel also retransmits for a paused process, which the emulator does not. The case was not run with real packet loss.

**Not changed at first:** another TCP model shifts the timing of the saved scenarios with loss.

**Test:** `internal/lab/sim/testdata/closed-connection-acknowledges-keepalives.yaml`, 1 of 30 timing streams.
