# A hold moved a cut-off switch's last resort past the failover deadline (K51)

Found by the simulator: `dense` seeds 20000356, 20000983, 20001211 and 20001422 at be62fae, as `late_withdrawals`. **Promise:** 2.

**Cause:** a redirected frame reached a switch without reflectors soon after its link had failed. The switch held it for 500 ms, and then sent it on that link, which might only have been slow.
No search can help a redirected frame, so the hold only made the send late.

## Fix

A switch that would end the hold with its own link sends at once. The four seeds pass.

**Cost:** if the link returns within the 500 ms, such a frame is lost where the hold would have delivered it.

**Test:** `edge.TestCutOffSwitchDoesNotHoldRedirectedFrameForItsFailedLink`.
