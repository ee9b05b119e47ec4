# One guest's flood takes its rack's links down

- **Found by:** an independent tester (a model), from public bug reports.
- **Promise:** C10.
- **How it shows:** a guest offers 60 Mbit/s to an uplink of 20. BFD shares its queue, so both links of the rack fail, and another guest's inbound flow loses packets.
- **Cause:** no packet had a DSCP, so an underlay could not give liveness a queue of its own.
- **Fix:** streams have `IP_TOS` CS6. Liveness leaves from the data socket, whose source port identifies the node, so each of its messages carries `IP_TOS` as a control message. A second sending socket on that port was not needed.
- **Limit:** announcements, verdicts and probes share the data channel with the guests' frames, and rely on their retries.

Test: `test/bugs/forwarding/congestion_fails_links.py`.
