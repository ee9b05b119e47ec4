# A retired rack returns after its ID has gone to another process

Found by a tester (a model).

**Promise:** S1, C21, O8.

**How it showed:** rack 3 is retired while its process is down, and a new rack 3 is added to another process. In both cases `config apply --skip-unreachable` applies the change, and the absent nodes then boot with their old files:

1. The former rack's switch is down too, and the new rack lists it beside a working one. The reflectors permit rack 3 on that switch, whose old link leads to the former process.
2. The new rack is later moved to the former process. Its switch gets that address.

A guest of the retired rack sends 20 of 20 datagrams to the VNI's next tenant, and a VM without a device is live again. 0.4 fails both scripts too.

**Cause:** `Rollout.checkReusedRacks` tests only the process that has the ID now, and only before the rack's first link. It ignores the entry's `listen`, a skipped switch, and a changed link address. So [the earlier fix](skipped-process-reconnects-retired-rack.md) is incomplete.

**Fix:** a rollout adds or moves no link of a retired ID while its process is skipped, and permits none on a skipped switch. The exemption for a rack that has a link is gone, because that link may lead to another process.
The cost: such a rack gets no further switch while its process is down, until the entry of `retired_racks` is deleted.

**Tests:** `storage/skipped_switch_reconnects_retired_rack`, `storage/rack_moved_to_skipped_process_reconnects_retired_rack`, `operator.TestRolloutConnectsNoRetiredIDOfSkippedProcess`.
