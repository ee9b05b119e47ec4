# A guest that arrives while its rack process is down stays inactive

- **Promise:** H12. A regression against 0e3c786.
- **How it showed:** The destination's process is down during the guest's RARP. After the restart the guest sends, but its port stays `inactive`.
- **Cause:** The fix of [restart-lets-inactive-port-send](restart-lets-inactive-port-send.md) let only RARP activate a restored port. Saving an activation first does not help if the RARP was never read.

## Fix

Found by an independent tester (a model); the script was written again from its report.

A restored inactive port is activated by any frame from its MAC, except those that an idle interface sends at carrier: MLD, IGMP, router solicitation, DAD and unsolicited advertisements.
Probing the guest was rejected, because a network namespace that stands by for a migration answers too. So a guest that sends nothing needs `vm activate`, as at 0e3c786.

Tests: `test/bugs/lifecycle/destination_crash_leaves_guest_inactive.py`, `TestRestoredPreparedPortIsActivatedByRunningGuest`.
