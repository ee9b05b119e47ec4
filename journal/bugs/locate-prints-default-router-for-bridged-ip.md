# `locate` prints the default router instead of the owner of a bridged IP

Found by a tester (a model).

- **Promise:** O25, R14.
- **Trigger:** A VM of the network has the prefixes `0.0.0.0/0` and `::/0`. The operator locates another VM's link-local address, or its declared IP outside the subnet.
- **Got:** `locate` prints only the router, and exits 0. The neighbors reach both IPs at their owner.
- **Runs:** each run fails. `--control` passes.
- **Cause:** `Fabric.followRoutes` omits each record outside its subnet if any prefix contains the IP, also a link-local or declared one.
- **0.4:** passes, so this is a regression.

Not fixed.

The test is `test/bugs/clients/locate_prints_default_router_for_bridged_ip.py`.
