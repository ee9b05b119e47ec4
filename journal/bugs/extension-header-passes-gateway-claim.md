# A claim of the gateway passes behind a hop-by-hop header

Found by a tester (a model), in the cache of a Linux guest. [The decision](../claim-decoder.md) has the cause and the fix. Tests: `isolation/extension_header_passes_gateway_claim`, `TestWhateverChangesALinuxGuestIsAClaim`.
