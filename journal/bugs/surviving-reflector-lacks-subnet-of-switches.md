# The surviving reflector never gets a subnet that its switches have

Found by a tester (a model). `test/bugs/recovery/surviving_reflector_lacks_subnet_of_switches.py` shows it.

- **Promise:** a confirmed change of a network is durable (R3), and the tables are equal 5 s after the last fault (C32).
- **Trigger:** the two reflectors lose their mesh session, and both switches keep both. rr-1 acknowledges `add-subnet` and a new VM on its own disk, and then fails.
- **Got:** 8 s later rr-2 has the VM and lacks the subnet, which both switches still route. After a restart of one switch at a time no running reflector or switch has it, and 0 of 10 pings pass.
  If the mesh heals before rr-1 fails, nothing is lost.
- **Cause:** `vrfsync.Peer` compares tables only at the start of a session, and `networkService.receiveRecords` (`internal/reflector/networks.go`) takes a switch's copies only then.
  Addresses have copy epochs for an absent reflector; the records of networks have none. [A lost prefix](mesh-partition-loses-prefix-of-migrated-vm.md) has the same cause.

**Fix:** that of the lost prefix. The quorum now refuses the call, so the script then repeats it at a reflector that decides alone. That version fails in 0.4, and with the quorum but without the fix.
