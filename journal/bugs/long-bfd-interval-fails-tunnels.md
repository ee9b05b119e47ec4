# With a long BFD interval, healthy switches fail tunnels and mark themselves isolated

- **Found by:** a tester (a model) saw it once, and a fixer (a model) reproduced it.
- **Trigger:** `bfd_interval: 1s` on every node, and little traffic. No fault.
- **Got:** at 0e3c786 a tunnel failed, and four of six switches were not settled.
- **Cause:** an idle switch reads its liveness socket only once per interval. `ReceiveEchoReply` discarded each reply older than `MaxRoundTrip`, 450 ms, so echoes and surveys had no answers.

## Fix

The limit grows by twice the excess of the interval over the default, once for each end. The spacing of path requests had the reverse mistake: it grew with the interval, while an answer
and a held frame last a fixed time. It is now at most that of the default interval. Nothing changes at the default.

`test/bugs/forwarding/long-bfd-interval-fails-tunnels.py` shows the first fix. The second has no test of its own.
