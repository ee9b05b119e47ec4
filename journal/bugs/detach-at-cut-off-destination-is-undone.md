# A VM that was detached at a cut-off destination returns at the source

Found by a tester (a model). A migration's caller ended after the attach at the destination, whose switch had no reflector. Only the destination listed the VM. After a successful `vm detach` there, the source set the interface up and hosted the VM again. It stayed `durable` and reachable after the heal, managed or not (H13, H20). 0.4 keeps it deleted.

**Cause.** `migrationOwner.reviewOffer` returns the VM at any age of the offer while the table names the source, also with `hasFailedToReturn`. The destination's deletion of a managed VM does not remove it after the heal.

Not fixed. [The decision](../open-migrations.md#what-remains) accepts this, and docs/hosts.md says to delete a migrating VM in both racks. docs/known-issues.md lacks it.

Test: `clients/detach_at_cut_off_destination_is_undone`.
