# ARP behind two priority tags takes a declared IP

Found by a tester (a model), in the cache of a Linux guest. [The decision](../claim-decoder.md) has the cause and the fix. Tests: `isolation/two_priority_tags_take_declared_ip`, `TestWhateverChangesALinuxGuestIsAClaim`.
