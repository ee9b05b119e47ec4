# A retirement misses a rack process whose `listen` has changed

Found by a tester (a model).

**Promise:** S1, C21, O8.

**How it showed:** rack 3 is retired while its process is down. That returns with its name and disk, another `listen`, and a new rack with the ID 3. The inventory still has the entry of `retired_racks`.
A guest of the retired rack and the VNI's next tenant exchange 20 of 20 datagrams in each direction, and a VM without a device is live again.

**Cause:** [the entry names the process by `listen`](../dormant-racks.md#the-rule), whereas its `data_dir` follows its name. An entry that matches no process is ignored.

0.4 fails the script too.

**Fix:** the process that has the ID gets the entry too. One that returns elsewhere without the ID refuses to start. `TestRetirementFollowsReusedID` shows it too.

**Test:** `test/bugs/storage/retired_rack_returns_at_another_address.py`.
