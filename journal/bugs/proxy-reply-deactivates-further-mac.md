# A switch's proxy ARP reply deactivates a further MAC that has just failed over

Found by an independent tester (a model).

- **Promise:** B3, H15.
- **Trigger:** A further MAC fails over to another rack. A VM of that rack asks for its IP before the reflector has returned the new route. The script pauses the reflector for about 30 ms, in place of a round trip.
- **Expected:** The new owner is reachable within 1 s.
- **Got:** The reflector has the new rack, but 0 of 50 pings are answered, from 2 to 7 s after the failover.
- **Runs:** 7 of 9 fail. `--control`, without the request, passes.
- **Cause:** From the code: `AnswerRequest` (`internal/edge/learning/resolve.go`) still has the old location, and replies with the further MAC as the source. `yieldFloatingMAC` (`internal/rack/floating.go`) takes that for a frame from another rack, and supersedes the MAC. Its route is accepted anyway, so no switch probes it soon, and the rack drops its unicast until the guest sends a frame.
- **0e3c786:** fails too.
