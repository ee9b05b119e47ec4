# A refused route removes the import of a listed speaker's route

- **Found by:** an independent tester (a model), at 0e3c786. `test/bugs/gateway/unlisted_speaker_withdraws_vtep_routes.py` shows it.
- **Showed:** A speaker of no VTEP advertised the RD and key of an imported route, won the best path, and the host was withdrawn (X13, B4).
- **Cause:** The gateway saw only best paths.

## Fix

The RIB reports each source's path, and the gateway keeps them per speaker. `gateway.TestRefusedPathHidesNoOtherPathOfItsRoute` shows it. `rib.TestLocalRoutesAndBestPathCallback` now expects all four changes of its two sources instead of three of the best path.
