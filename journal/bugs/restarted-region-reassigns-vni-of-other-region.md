# A restarted region reassigns a VNI that the other region still routes

Found by a tester (a model). `test/bugs/recovery/restarted_region_reassigns_vni_of_other_region.py` shows it.

- **Promise:** `add-subnet` refuses a reused VNI while an unreachable switch may lack its removal (R5), so two networks exchange no packet (R2).
- **Trigger:** two regions of three reflectors each are partitioned. The reflectors of one restart together, with their disks. That side then removes subnet 102 from blue and adds it to red, without `--force`.
- **Got:** the call exits 0; without the restart it exits 1. A new VM of red in the other region delivers 20 of 20 datagrams to a VM of blue. Its switch has reflectors, so it routes for any sender until the heal.
- **Cause:** `networkService.listSwitches` (`internal/reflector/reassignment.go`) lists the switches of the attachments and of the reflector's own configuration. No disk has the attachments, and with
  regions no reflector's configuration has another region's switches. `checkReassignment` therefore finds no unreachable switch, and does not consider the unreachable reflectors.

**Fix:** [a VNI is released only once every node has said that it has the removal](../vni-release.md). The script now has a region of four reflectors, so that this side has a quorum, and lets the removal fail. It still fails in 0.4.
A first version with three and two reflectors passed in 0.4, because the far switch then has a session with a near reflector.
