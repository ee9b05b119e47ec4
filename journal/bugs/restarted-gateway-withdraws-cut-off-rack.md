# Restarted gateways do not export a cut-off rack

- **Promise:** B5, B7, X9; docs/third-party-switches.md: Cut-off racks.
- **Trigger:** The switches of a rack have no reflector. Every reflector, or the only one, restarts with its disk.
- **Expected:** A host behind FRR reaches the rack again once a gateway serves.
- **Got:** It loses 810 of 810 datagrams, until the heal. A VM of another rack loses none.
- **Runs:** 2 of 2 fail. `--control`, which restarts one of two reflectors, passes.
- **Cause:** The restarted reflectors have only placeholder attachments of that rack, with the state `LinkDown`. `updateCutOffRack` (internal/interop/gateway/cutoff.go) starts path requests only if some link has another state, and `classifyAttachments` has the same condition.
- **0e3c786:** exports no cut-off rack at all, so the script's setup fails there. d7d5128 fixed only that case.

Found by an independent tester (a model). `test/bugs/gateway/restarted_gateway_withdraws_cut_off_rack.py` shows it.

**Fix:** the record of an unreachable switch decides nothing. Its link is asked whatever its state, and a reply exports it. Test: `TestCutOffRackIsExportedWhileItsSwitchesAnswer`.
