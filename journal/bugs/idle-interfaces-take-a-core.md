# Idle interfaces take a core of the rack process

Found by a tester (a model). With 100 ports, 0.4 has the same cost. It breaks no promise.

An idle rack process with `--interface` ports took 0.15 cores at 500 ports, 0.54 at 2,000 and 1.2 at 6,000. Migrations still took 20 ms.

**Cause.** By the code and a count of system calls, `Agent.watchVMs` verifies each device by netlink requests every second.

**Fix.** None yet. The kernel's notifications could replace most of them.

**Test.** None is kept. The deletion of a namespace with 6,000 such ports blocked the creation of namespaces and devices on the whole machine for over three minutes.
