# After a long pause of a rack process, some switches lack its VM for good

- **Promise:** B4.
- **How it showed:** Seed 702380 of `TestLifecycleModel`, with 2 s for `address_timeout` and `tombstone_retention`. A managed VM is `durable`, and four of eight switches do not know it. It was not shown on real processes.
- **Cause:** The process was paused until the VM's tombstone was being collected. It then saw one link fail and return before the other failed, so it never had no link, and announced the old version without `MayHaveExpired`.
  A switch that had collected the tombstone advertised that version, and the nodes that still had the tombstone discarded it.

## Fix

Found by a developer (a model), in 1 of 10,000 fresh seeds.

A process that has not run for 1 s sets `MayHaveExpired` before it reads its next datagram. Cost: none for an address that the switch knows.

The first attempt set it whenever no link that is up was synchronized. That missed the probes that had waited in the socket, and applied to racks that were never paused.
Under its timing `route-resent-after-collection.yaml` had two `stale_overrides`: a delayed claim of an earlier stay arrived while the VM's deletion was unacknowledged. That VM's announcements had no such flag, so this is a lead of its own, and was not traced.

Test: `TestAnswerAfterPauseSaysThatTheAddressMayHaveExpired`.
