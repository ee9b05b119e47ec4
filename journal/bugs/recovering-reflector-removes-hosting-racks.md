# A recovering reflector removes hosting racks

Found by an independent tester (a model), with `test/blackbox --lookups`.

- **Promise:** 1, `late_broadcasts`.
- **Trigger:** every reflector restarts with an empty disk, and a switch imports on demand.
- **Got:** for about 2 s, that switch sent its broadcasts only to the racks that the reflectors had recovered so far.
- **Cause:** each partial answer replaced that reflector's list of racks, although absence from an incomplete table is no evidence.

The list of an incomplete reflector now only adds. The switch asks again at its completion, or a rack that has lost its last VM during the outage would get broadcasts for ever.
Withholding the answer until then was rejected: the switch's records are copies that the recovery needs, and its own racks' records must be repaired meanwhile.

Simulator scenarios with only those faults passed before the fix: a recovering reflector withholds its offers, so nothing asks it. The switch must also have an unanswered lookup or request at the restart.

Test: `TestRecoveringReflectorRemovesNoHostingRack`.
