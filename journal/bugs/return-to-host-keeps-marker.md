# `--return-to-host` leaves the tcx program

Found by a tester (a model) in [the fix for a firewall's reload](../fail-closed-interfaces.md#a-firewalls-reload). With `CAP_BPF` but without `CAP_SYS_ADMIN` the host stayed deaf on the interface.

Cause: such a process may attach a program, but not open one by its ID, so it never found its own. Fix: it attaches none. Test: `lifecycle/return_to_host_keeps_marker`.
