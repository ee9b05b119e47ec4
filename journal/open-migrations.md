# The owner of an open migration

## Problem

`migration/begin` left an *offer* at the source, and one timer tried once, after 1.5 s, to take the VM back. Testers (models) found five bugs in that:
a detach did not see the offer, a failed return was never repeated, an offer whose return had failed stayed for good, a name selected such an offer, and a VM that had returned could not be migrated again.

Rack processes do not talk to each other. So the source has two kinds of evidence: whether it can open the device, and what the table says.

## Options

| option | result |
|---|---|
| Repeat the return until the device is free | Rejected by reasoning. The device is also free after the destination has run the VM and deleted it, so this revives deleted VMs, an hour later too |
| The destination marks the device, as with an alias | Added later, for a detach only. It needs no fabric, and is exact in a partition, but changes a device that the user owns, and does nothing for a VM without one |
| End the migration as soon as the table has the destination | Rejected. A destination can announce and then crash or refuse, and the caller's abort must still work then |
| **Ask the table before each attempt** | Chosen |

## Rule

`migrationOwner` (internal/agent/openmigration.go) reviews each open migration 1.5 s after `begin` or a start, and then every 500 ms. It sends a *location query*, which a switch answers only from a current table.

| the table | the source |
|---|---|
| has a later location epoch in another rack | waits a minute for the caller, and forgets the VM |
| has the tombstone of one | forgets the VM at once |
| has the address here | takes the VM back if the device is free, or as `failed` if that is gone |
| has no record, or an earlier one of another rack, which may be of a reused MAC | the same, within 10 s of `begin` |
| does not answer | the same, and only if no attempt has found the device busy |

A VM that has returned keeps the migration in its record (`returned_from`) for a minute. If it has no device and a late attach supersedes it, it leaves again.
The field is an addition, so each earlier record opens unchanged.

## What remains

- A partition may hide the destination's announcement. [The device](bugs/detach-at-cut-off-destination-is-undone.md) then shows a detach there, except for a VM without a device, and within 4 s of `begin` or of the source's start for a `--tap` device whose alias is its owner's. The source takes those back. A detach in both racks is final.
  Without a device no fix exists: the source gets the same input whether the destination has attached and detached the VM, or was never called, and must take it back in the second case.
- An unmanaged VM without a device still waits for a repetition or a detach. Nothing would make it yield to a late attach.
- A destination that announces the VM and then removes it as refused leaves it to the caller's abort.

## Measurements

`TestInterruptedMigrationModel` kills the caller after 0 to 5 calls of a move, a live migration or one within a rack. Before each call a disk may fail or a process restart.
The code of 0.4 fails 34 of the seeds 1 to 1,000. This code passes those, and the 10,000 from 48,600,001. The model has no partition, and did not find the detach at a cut-off destination.

**Cost:** nothing for a migration that its caller ends. A return waits for one round trip to a switch, or 400 ms without one.
