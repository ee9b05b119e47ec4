# Thousands of moves are late after all reflectors restart

The lab found it, in `scenarios/reflector-outages.yaml`. Release 0.3 has it too.

- **Showed:** 3,000 to 9,600 late moves of up to 10 s, mostly joins, on one host of 32 cores.
- **Cause:** the mesh's handshakes waited behind the switches' sessions and the restoration, and the pulls of a scoped round behind the largest tables. A reflector also kept a pull for each offer of each switch.
- **Fix:** see [the restart of all reflectors](../restart-of-all-reflectors.md).
- **Tests:** the scenario, `TestScopeOvertakesTheBacklogOfASwitchAndLargeTablesComeLast`, `TestScopeIsRequestedFromASwitchThatOwesNoAnswer`, `TestFirstReplayReplacesTheOffersOfLoggedRoutes`,
  `TestRefusedDialOfAReflectorIsRepeatedDespiteOverload` and `TestShortMessageOvertakesLongOnesWhileTheLoopIsBehind`.
