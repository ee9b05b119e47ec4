# A port that was attached during a link outage overrides a later stay after a restart

Found by an independent tester (a model). `test/bugs/lifecycle/unsaved_delayed_claim_overrides_later_stay.py` shows it.

- **Promise:** B3, C14, H12.
- **Trigger:** a managed guest moves to rack 1 while that has no link, and becomes durable. Rack 1 crashes. During a partition the port in rack 2 is activated, and rack 1 restarts.
- **Expected:** after the heal, rack 2 is `durable` and rack 1 `superseded`.
- **Got:** the reverse. Both reflectors and the observed switch have rack 1 for all 20 s observed, in which the guest is silent.
- **Runs:** 2 of 2 fail. `--control`, which attaches after the outage, passes.
- **Cause, from the code:** `queueAnnouncement` (internal/rack/announce.go) sets the revision of a delayed claim without `observeChange`, so it is not saved. The next process announces revision 0, and its own record rejects that. `handleRejection` (internal/rack/versions.go) then raises the revision to the present.
- **Earlier builds, 1 run each:** 0e3c786 and 9e7446b pass, so this is a regression of [that fix](old-timeout-withdraws-only-copy.md).

**Fixed** by undoing [the change that caused it](old-timeout-withdraws-only-copy.md). Test: the script.
