# An on-demand switch keeps a rack that has lost its last VM

Found by a tester (a model). Also in 0.4.

- **Promise:** C32, and rule 6 of [lookups](../../docs/protocol/lookups.md#rules).
- **Trigger:** `import: on_demand`. A rack loses its last VM of a large tenant segment while a switch is paused or cut off for 3 s. Random reflector faults under load showed it in 4 of 7 runs.
- **Got:** that switch keeps sending every broadcast of the tenant segment to the rack, and the rack's switch delivers it on the link. No VM reads it, and no hosting rack is omitted.
- **Cause:** `sendVacatedRacks` takes the list once, and sends it only to the working sessions. One that returns continues from its cursor, so only a later partial answer removes the rack.
  By reading, `stageUnresolved` also lists a rack for every subscribed feed, including one whose reflector never has an address there, and so never lists it as vacated.
- **Fix:** the key filter, which outlasts the session, keeps the racks that its switch has missed. The next list has those that are still vacant.
- **Remains,** by reading: a list that is in flight when its session ends, and the case of `stageUnresolved`.

Tests: `forwarding/on_demand_switch_keeps_vacated_rack`, `replica.TestSuspendedSwitchGetsTheRacksThatAreStillVacated`.
