# `config apply -i --skip-unreachable` drops a rack's only working link

- **Promise:** O18, O20 (docs/deployment.md, step 3: a link goes only once the rack has another).
- **Trigger:** The inventory moves a rack from leaf-1 to leaf-2, whose link is not up yet. leaf-1 works, but the operator cannot reach its admin port. `config apply -i --skip-unreachable`.
- **Expected:** The rack keeps its link to leaf-1, and the command refuses, as it does when leaf-1 answers.
- **Got:** `racks-1: applied and saved`. The rack's only link is down, and its guest has no network. The reflectors then refuse their step, too late.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The operator reaches leaf-1: `leaf-1 keeps its link to rack 1`.
- **Cause:** Only `finishSwitch` waits for a replacement, and a skipped switch has no step. The rack process gets plain `finishNode` (internal/ops/operator/apply.go:99), and `Host.Reconfigure` removes any link (internal/rack/reconfigure.go).
- **Suggested fix:** Before a rack process finishes, wait until each rack that loses a working link has a remaining one that is up.
- **Same mistake:** By the code: `retire`, which always skips, with such an edit in the file; and a switch that no reflector hears, because `isWorking` then omits the wait.

## Fix

Before its last step, the rollout asks each rack process, and waits until every rack that loses a working link keeps another. Cost: one query per rack process.

Found by an independent tester (a model). `test/bugs/operator/apply_skipping_switch_drops_last_working_link.py` shows it.
