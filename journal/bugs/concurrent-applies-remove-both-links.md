# Two concurrent `config apply FILE` commands remove both links of a rack

- **Promise:** O18.
- **Trigger:** Files without the link are applied to both switches of a rack with addresses, within the propagation time of an attachment.
- **Expected:** At least one command exits 1.
- **Got:** Both exit 0, and the rack's guest has no traffic.
- **Runs:** 1 of 1 fails, with the reflectors paused for 250 ms. `--control` passes.
- **Cause:** `Reconfigure` (internal/edge/reconfigure.go) checks the switch's own record of the other link, and removes its link in the same step.

An independent tester (a model) saw it in the code. `test/bugs/operator/concurrent_applies_remove_both_links.py` shows it.

## Fix

The command first drains each such link. A drain checks for a last link again once the fabric has followed, so at most one succeeds. Unless the file is applied, the command ends its drains.
Tests: the script, and `TestApplyFileKeepsLinkThatBecomesLastDuringItsDrain`.

Cost: 0.5 s for each removed link, and both commands may be refused. A direct caller of `/v1/config` must drain the link itself. Two links that are both down can still be removed concurrently.

[The switch now does this itself](../guards-in-nodes.md). Test: `test/bugs/operator/concurrent_config_calls_remove_both_links.py`.
