# Behind switches of 0e3c786, a restored unmanaged VM overrides a later move

Found by an independent tester (a model). `test/bugs/operator/restored_vm_overrides_move_behind_old_switches.py` shows it.

- **Promise:** B3, H12, and docs/hosts.md, Restarts: "One that has moved meanwhile becomes `superseded`".
- **Trigger:** every switch of an upgraded rack runs 0e3c786. Its process is killed, and its unmanaged VM without a device is attached in another rack. The process starts again.
- **Expected:** the address stays in rack 2.
- **Got:** rack 1 takes it back. Both VMs are `durable`, and the location alternates for all 20 s observed.
- **Runs:** 3 of 3. **Control** (upgraded switches): passes, as does one upgraded switch of two. 5808967 passes, with the old VM `pending`. 0e3c786 fails.
- **Cause, from the code:** since 7c11aad, `handleProbe` (internal/rack/probes.go) clears `isRestored` on any probe of an outdated switch, also if that switch has the VM in another rack.
- **Fix:** only a configured VM leaves that state at such a probe, and so behaves as in 0e3c786. An attached one stays `pending` until a switch of its rack is upgraded.

The expected failure `test/bugs/operator/configured_vm_overrides_move_behind_old_switches.py` shows what remains.
