# A gateway does not export a link that is repaired while its rack is cut off

- **Promise:** B5, X9; docs/third-party-switches.md: a switch is exported if "it reports a working link to the gateway's path requests".
- **Trigger:** One link of a rack is down when both switches lose the reflectors. It is repaired, and then the other link fails.
- **Expected:** A host behind FRR reaches the rack by the repaired link.
- **Got:** It loses 813 of 813 datagrams, until the heal. A VM of another rack loses none.
- **Runs:** 2 of 2 fail. `--control`, which repairs the link before the cut-off, passes.
- **Cause:** `classifyAttachments` (internal/interop/gateway/export.go) skips an attachment with the state `LinkDown` even if its switch has replied. A cut-off switch cannot update that record.
- **0e3c786:** has it.

Found by an independent tester (a model). `test/bugs/gateway/repaired_link_of_cut_off_rack_is_not_exported.py` shows it.

**Fix:** the record of an unreachable switch decides nothing. Its link is asked whatever its state, and a reply exports it. Test: `TestCutOffRackIsExportedWhileItsSwitchesAnswer`.
