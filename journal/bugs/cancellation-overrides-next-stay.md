# A canceled migration overrides a next stay that is attached before the source's detach

Found by an independent tester (a model). `test/bugs/lifecycle/cancellation_overrides_next_stay.py` shows it.

- **Promise:** B3, C14, C16.
- **Trigger:** no fault. A managed guest with sequence 1 is prepared, and the migration is canceled. Within 50 ms, the orchestrator attaches it in rack 2 with sequence 2. It detaches the source 0.5 s later.
- **Expected:** the VM is `durable` in rack 2.
- **Got:** the silent guest in rack 2 is `superseded`, and no rack has the address, for the 3 s observed.
- **Runs:** 3 of 3 fail, each in 3 of 3 attempts. `--control`, without the prepare and its cancellation, passes.
- **Cause:** [the fix for the other order of the calls](deletion-after-cancellation-withdraws-next-stay.md) removes the margin of `renewRevision` (internal/rack/versions.go) only for a deleted VM. Here `handleRejection` adopts sequence 2 while the source is live, and the detach withdraws that number.
  The margin has the same result after `migration/begin`, `migration/abort`, a detach, and an attach with sequence 2, which docs/hosts.md permits (1 run, 5 of 5 attempts). The tombstone is then dated after the new claim.
- **0e3c786:** passes the script, so this is a regression. 31b64c7 and 9e7446b have it too.

**Fixed** by [these rules](../migration-claims.md). Before them: The next stay has the number of the canceled target, so only the racks' clocks tell them apart. [Without the margin](early-cancel-leaves-source-superseded.md), 2 of 2,000 cancellations lost to the target's earlier claim.
In both cases the rack probes its superseded guest, and any frame takes the address back. A higher number for the next stay avoids it.
