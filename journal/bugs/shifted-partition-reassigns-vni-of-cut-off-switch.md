# After a partition shifts, a reflector reassigns the VNI of a cut-off switch

Found by a tester (a model). `test/bugs/recovery/shifted_partition_reassigns_vni_of_cut_off_switch.py` shows it.

- **Promise:** `add-subnet` refuses a reused VNI while an unreachable switch may lack its removal (R5), so two networks exchange no packet (R2).
- **Trigger:** rr-2 and leaf-2 are partitioned from rr-1 for 1.5 s, and rr-1 removes subnet 102 from blue. The partition then shifts: rr-2 rejoins the mesh, and leaf-2 loses both reflectors at that moment.
  5 s later rr-2 gets `add-subnet` of 102 for red, without `--force`. No process stops or pauses.
- **Got:** the call exits 0; it exits 1 if leaf-2 is cut off 1 s before the mesh heals. A VM of red that migrates behind leaf-2 delivers 20 of 20 datagrams to a VM of blue.
- **Cause:** the mesh resumes before rr-2 detects the loss of leaf-2. `networkService.noteReachability` (`internal/reflector/reassignment.go`) tests only that the mesh is complete at that detection,
  and sets `informedUntil` to 1 s before it. That is later than the date of the removal, which reached rr-2 only at the heal.

**Fix:** [a VNI is released only once every node has said that it has the removal](../vni-release.md), so reachability is no evidence any more. The script now lets the removal wait for the heal, and fail. It still fails in 0.4.
