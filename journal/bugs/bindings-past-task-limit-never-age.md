# Bindings beyond the first 32,768 of a tenant segment never age

Found by a tester (a model). It breaks "An IP answers no probe for `address_timeout`: it is withdrawn" of docs/hosts.md.

134 ports of one switch and tenant segment declare 256 IPs each. The last two guests release theirs. All 510 bindings are still live after three timeouts; alone they are withdrawn after one.
Of 76,500 bindings, 7,650 were released, and 4,455 of those remained after five timeouts. While the tasks are taken, new claims are refused too: with `address_timeout: 60s`, 764 of 35,700 declared IPs had no binding after a minute.

**Cause.** `NeighborCache.refreshBindings` starts the tasks of a whole tenant segment at once, in the order of the table. `startBindingTask` refuses those beyond half of `maxBindingTasks`, and each pass begins with the same first ones.

**Fix.** A pass stops at three quarters of the tasks, and continues from its index after each scan.

**Test:** `TestBindingsBeyondTheLimitOfTasksAge`. The tester's script passes too. It is not kept, because the deletion of its 134 interfaces holds the kernel's RTNL lock for one RCU grace period each, which stalls the other tests.
