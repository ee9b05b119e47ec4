# The gateway's search gives a cut-off VM's declared IP to another guest

Found by a tester (a model).

- **Promise:** P5, B5, R7.
- **Trigger:** A VM declares its IP with `--ip` and `--ips`. Another guest of the subnet has that IP on its loopback, and never uses or announces it. The owner's switch loses its reflectors while a routed client sends.
- **Got:** Every routed packet goes to the other guest until the heal, although the owner's link and tunnels work. The other guest gets a binding.
- **Runs:** each run fails. `--control` passes.
- **Cause:** `Router.resolveHost` searches for each IP of a rack that no reflector hears. The other guest answers, `findPrevailingOwner` yields because `canProbeRack` is false, and the cut-off switch cannot advertise a reclaim.
- **0.4:** passes, so this is a regression.

Fix: the gateway first probes the table's owner alone, through the path that its frames take, and broadcasts only after two misses. A cut-off switch returns that answer like any other. Cost: an IP leaves a dead rack about 0.4 s later. `irb.TestUnheardOwnerThatAnswersCausesNoBroadcast` has the case.

The test is `test/bugs/forwarding/gateway_search_takes_ip_of_cut_off_vm.py`.
