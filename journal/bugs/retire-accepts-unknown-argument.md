# `retire` accepts an unknown rack or router ID beside a known one

- **Promise:** O6; the command's help: exit 1 if one of them is unknown.
- **Trigger:** `evpn retire leaf-2 --rack 88`, where 88 is a typing error, with or without `--dry-run`.
- **Got:** Exit 0, and the output names rack 88 as retired.
- **Cause:** `PlanRetirement` failed only if the whole plan removed nothing.

## Fix

`Retirement.RequireKnown` checks each argument against the inventory, the links and the addresses. A real run without an inventory skips the check, because its
repetition after an interruption may find no trace of one argument. Test: `TestRetirementNamesUnknownArgument`.

Found by a tester (a model), as a lead.
