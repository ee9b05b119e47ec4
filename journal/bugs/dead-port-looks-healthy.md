# A dead port looks healthy, and `trace` drops a frame within a rack

- **Found by:** a model that used the product as a cloud operator would.
- **How it shows:** with a guest's interface down, `vm list` and `trace` print what they did before. For two VMs of one rack that reach each other, `trace` prints `DROP split_horizon` and exits 1.
- **Cause:** a trace began and ended at a switch, although a frame begins and ends at a port, and a rack switches its own frames.

**Fix:** `vm list` asks the kernel for each device's carrier, and reports `down`. `trace` asks the rack processes for the ports at both ends, and passes no switch if both are in one rack.

| option | result |
|---|---|
| a state `down` in place of `durable` | rejected: an agent attaches a TAP device and waits for `durable` before it starts QEMU, and that device has no carrier yet |
| a rack process that is unsettled while a port is down | rejected: one stopped guest would block each rolling restart |
| a netlink subscription per namespace | not needed: nothing acts on the carrier, so reading it per request gives the same answer without state |
| `SIOCGIFFLAGS` | its 16 bits lack `IFF_LOWER_UP` |

Test: `test/bugs/operator/dead_port_looks_healthy.py`.
