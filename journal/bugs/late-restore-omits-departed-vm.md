# A late restore omits the address of a VM that has left a working rack

Found by an independent tester (a model). Open. `test/bugs/operator/late_restore_omits_departed_vm.py` shows it.

It is the remainder of [a discarded backup](restore-into-restarted-fabric-is-discarded.md), whose first script this is. The VM was detached for a migration before the backup, and is attached nowhere.
Its address would have stayed until `address_timeout`. Merging the addresses of working racks again would pass, and would bring back every deleted VM when an old backup is restored into an intact fabric.
