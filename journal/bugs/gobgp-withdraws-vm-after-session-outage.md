# GoBGP deletes its route of a VM that has moved to it while its session was down

Found by an independent tester (a model). `test/bugs/gateway/gobgp_withdraws_vm_after_session_outage.py` shows it.

- **Promise:** X11, B3, with a speaker that the docs name. The wrong ranking is GoBGP's.
- **Trigger:** the session of gobgpd is down. A VM that has never moved is detached for a migration, and gobgpd advertises its MAC. The session returns.
- **Expected:** the switches locate the VM at the VTEP, at the latest after `address_timeout`.
- **Got:** gobgpd deletes its own route. The old location ages out, and the VM then has none.
- **Runs:** 3 of 3. **Control** (the session stays up): passes. 0e3c786 and 6e0661d pass.
- **Cause:** `replaceMACRoutes` exports MAC Mobility with the number 0, for [first-move-to-gobgp-is-ignored](first-move-to-gobgp-is-ignored.md). GoBGP's route has no such community, which it counts as -1. So it takes the fabric's old route for a later move.
- **Fix:** that change is undone.

The script's second check then failed in a fifth of its runs, from [another bug](reloaded-address-timeout-is-late.md). The script was right, and is unchanged.
