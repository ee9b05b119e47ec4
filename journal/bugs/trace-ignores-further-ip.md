# `trace` to a VM's second IP names other switches than the flow uses

- **Promise:** O27.
- **Trigger:** A guest has a second IPv4 address, such as a virtual IP. Trace a UDP flow to that address, with its ports. There is no fault.
- **Expected:** The switches whose counters the real flow raises.
- **Got:** Other switches for 5 of 8 flows, with exit 0.
- **Runs:** 3 of 3. 0e3c786 has it too.
- **Control:** passes 2 of 2. All 8 traces to the first address are right.
- **Cause:** `TraceFlow` (internal/ops/operator/trace.go) builds the packet from `origin.IP` and `target.IP`, the first addresses in the routes, and not from the arguments. The flow hash then differs. From the code, a second source address and an IPv6 address are affected too.

Found by an independent tester (a model). `test/bugs/operator/trace_ignores_further_ip.py` shows it.

## Fix

The frame has the given addresses, and is IPv6 if they are. An endpoint given by MAC gets its IP from the table. A broadcast goes to 255.255.255.255 or ff02::1.
An IPv4 address with an IPv6 address is refused, since no such flow exists. `operator.TestTracedFrameHasGivenIPs` shows it too, and the script now covers a second source address and IPv6.
The script then still failed intermittently: see `trace-misses-acknowledgement.md`.
