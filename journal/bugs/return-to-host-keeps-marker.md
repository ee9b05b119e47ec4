# Without CAP_SYS_ADMIN, a returned interface stays closed to the host

Found by a tester (a model). A rack process had `CAP_NET_ADMIN` and `CAP_BPF`. `vm detach --return-to-host` succeeded, but the host answered none of 10 pings on that interface (H25). 0.4 answers all. The rendered unit has `CAP_SYS_ADMIN`, and is not affected.

**Cause.** `ebpf.NewProgramFromID` needs `CAP_SYS_ADMIN`, and `visitMarkers` takes each of its errors for a detached program. So the process attaches `evpn_other_host`, and never finds it again.

Not fixed.

Test: `lifecycle/return_to_host_keeps_marker`.
