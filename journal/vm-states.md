# States instead of the booleans of a VM

## Problem

`rack.vm` had 20 booleans beside three enumerations. Most combinations could not occur, but nothing said which: `isUnconfirmed` was read only together with `isAccepted`, and `isInFlight` implied `isPending`.

## Options

| option | result |
|---|---|
| One enumeration, as the API's six states | Not built. The groups are independent: a restored VM can be in any phase with any acceptance, so it would have hundreds of values |
| One enumeration per group of dependent booleans | Chosen: `states.go`, and the table in `docs/protocol/rack.md` |
| A two-valued type for each independent boolean too | Not built. It renames them and removes no combination |

| booleans | type | combinations before, after |
|---|---|---|
| `isRetained`, with the slot's three states | `slotState` | 6, 4 |
| `hasLeft`, with four activities | `activity` | 8, 5 |
| `isPending`, `isInFlight` | `announcementPhase` | 4, 3 |
| `isUrgent` | `timerClass`, also the parameter of `startTimer` | 2, 2 |
| `isAccepted`, `hasBeenAccepted`, `isUnconfirmed` | `acceptance` | 8, 4 |
| `isRestored`, `isLocationEpochRestored` | `provenance` | 4, 3 |
| `isLocationEpochKnown`, `awaitsNotice` | `locationEpochState` | 4, 3 |

`isResumed` became `presence` afterwards, when [a fix](blackbox-after-one-migration.md) needed a third value. The caller's four settings stay booleans, in `vmSettings`, and so do the independent facts of `vmHistory`.

The traces of 60 default and 30 dense seeds are identical before and after. The simulator has no ports, so for those the evidence is the lifecycle model.
