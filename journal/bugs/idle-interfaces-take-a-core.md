# Idle interfaces take a core of the rack process

Found by a tester (a model). With 100 ports, 0.4 has the same cost. It breaks no promise.

An idle rack process with `--interface` ports took 0.15 cores at 500 ports, 0.54 at 2,000 and 1.2 at 6,000. Migrations still took 20 ms.

**Cause.** `Agent.watchVMs` verified each device by four or more netlink requests every second.

**Fix** (`internal/sys/tap/notifications.go`). One socket per network namespace gets the kernel's notifications of links and tc. The check of each second sends its requests only for an interface that has had one, and otherwise once a minute.
Lost notifications, and changes of actions or shared blocks, make every interface due. The firewall is checked as before.
With 190 ports the idle process took 0.045 cores, and now takes 0.004, as it does without ports. More were not measured: the deletion of a namespace with 6,000 such ports blocked the creation of devices on the whole machine for over three minutes.

**Remains.** An interface behind another program's tc filter is still verified every second, because its macvlan has notifications of its own.

**Test:** `tap.TestOnlyChangedInterfacesAreVerified`.
