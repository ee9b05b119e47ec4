# A router solicitation takes the gateway's IP

Found by a tester (a model), in the cache of a Linux guest. [The decision](../claim-decoder.md) has the cause and the fix. Tests: `isolation/router_solicitation_takes_gateway`, `TestWhateverChangesALinuxGuestIsAClaim`.
