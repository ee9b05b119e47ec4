# Revisions below the sequence number

A rack needs a newer version of a managed VM's record after a timeout, and when a superseded guest proves to be present. It added 1 to the sequence number for those, and for a deletion.
That is the number of the next stay if the orchestrator counts, so an old rack deleted or overrode a newer location. The number also served as the record's age, although an orchestrator chooses it.

| option | result |
|---|---|
| never raise | a live record cannot replace its own tombstone |
| scale the orchestrator's number | the documented range takes all 63 bits, and counting on from a time would still collide |
| use the MAC Mobility number | reflectors assign it independently, so a deletion could lose to a copy of its own stay |
| a revision field, which is a fabric time | chosen. It also dates the record, for low and for high numbers |

docs/protocol.md has the rules. These versions of them failed:

- A raise after a timeout took the time. It could then outrank another rack's reclaim under the same number without any evidence, so it adds 1 ns. So does one after a collection (seed 21554).
- A reclaim that was too low took the time again at each rejection, and overrode a stay that had begun meanwhile (seed 1635 of `TestLifecycleModel`). It keeps the time of its evidence, also across a restart (seed 64).
- A number within 1 s of the time had no revision. A reclaim in that second then passed for the later claim (seed 13156).
- A switch ignored a possibly expired announcement during a join. A join that needs routes waits for just that announcement (`dense` seed 54).

## Cost

- A record with a revision takes a map entry in each table besides its 24 bytes, 8 more bytes in a stream and 31 more on disk. Numbers within 50 ms of the time, as the default, have none.
- A datagram holds 47 announcements instead of 64, and 34 verdicts instead of 55.
- Reflectors and switches must be upgraded before rack processes, which `evpn restart` enforces. An old node that would get a revision is [refused](bugs/old-reflector-counts-as-second-replica.md). An old reflector that opens a newer store ignores the revisions.

## Limits

- Activating a superseded port brings no number from the orchestrator. It outranks a later number only if the fabric knows that stay by then, and by the racks' fabric time. An attach with a higher `sequence` has no such limit.
- [This has since been replaced](migration-claims.md): a cancellation has a margin of 50 ms only over the source's number plus 1, which `vm prepare` and `vm migrate` give the target. A target's claim under another number is compared by the racks' fabric time,
  and a next move that takes that same number within the margin loses. An incremented number from a rack process of 0e3c786 has no time, and always wins.
- A port that returns after a later stay's tombstone has been collected cannot know of that stay.
