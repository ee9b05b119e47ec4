# `config apply` never completes if a switch changes a reflector and loses a rack in one edit

- **Promise:** O20.
- **Trigger:** One edit changes the `reflectors` of leaf-1 from rr-1 and rr-2 to rr-1 and rr-3, and moves its link to rack 2 to another switch. There is no fault.
- **Expected:** Exit 0.
- **Got:** Each run exits 2 after `--settle-timeout`, because the switch is not synchronized with rr-3. rr-3 closes each session with `rack ... is not among the racks of switch ...`.
- **Runs:** 3 of 3, and once among random edits. 0e3c786 has it too.
- **Control:** passes 2 of 2, with the two edits applied one after the other.
- **Cause:** `Reflector.KeepRemoved` (internal/config/transition.go) adds only those old racks that this reflector's running entry has. rr-3 has no such entry, so it permits only the final racks. The switch still has the old link, and `finishSwitch` (internal/ops/operator/apply.go) waits for the session before it removes that link.
- **Scope:** From the code, the default choice of reflectors can cause it too, when the edit adds or removes a reflector. A newly started reflector has the final file, and gets no addition phase.
- **Same mistake:** retire-leaves-switches-without-reflector, apply-stalls-on-removed-reflector-and-new-link.

## Fix

The command asks each switch for its racks, and every reflector of the switch permits the old ones until the last step, even one that already has its final file (internal/ops/operator/apply_permissions.go).
A switch's own report grants nothing (S4): a rack process, a reflector, or the inventory before `retire` must have the link too.
Keeping the session without the rack was [rejected earlier](refused-switch-blocks-recovery.md). Cost: such a reflector is reloaded twice.
Tests: `TestApplyChangesReflectorsAndLinksTogether`, `TestOldRackNeedsConfirmationByAnotherSource`.

Found by an independent tester (a model). `test/bugs/operator/apply_stalls_on_new_reflector_and_removed_link.py` shows it.
