# `trace` directly after traffic names another link than the flow uses

Found by the developer (a model) of the fix in `trace-ignores-further-ip.md`. `test/bugs/operator/trace_ignores_further_ip.py` shows it intermittently.

- **Promise:** O27.
- **Trigger:** A trace follows the last frame on a link by more than 25 ms, and precedes the next wake-up of the rack process.
- **Got:** Another ingress switch for one or two of 24 flows, in 4 of 12 runs. No frame was steered, and a second trace was right.
- **Cause:** The liveness socket does not wake the driver. It was read before frames, but not before a task of the API. So the acknowledgement of the last frame was still
  in the socket, and the link counted as silent. From the code, a switch's tunnels were affected too.

## Fix

The driver reads the liveness socket before each task, as before a frame. `driver.TestLivenessIsDrainedBeforeTask` shows it too.

**Cost:** not measured. The socket is read earlier in the same iteration, and no more often than its 2 ms age limit requires.
