# A network named like another's ID gets its subnets put there

Found by a tester (a model): 10 of 10 pings reached the other tenant. Cause: `PlanNetwork` accepted the name, and `FindNetwork` preferred the ID.

Fix: a name may not be the ID of a live or deleted network, and no ID is drawn that is a name. A store of 0.4 may have such a pair; the text then selects neither, and each network still has its other identifier.
Refusing every name of 10 hexadecimal digits would have broken callers that name networks by a hash.

Tests: `isolation/network_name_selects_other_network`, `vrf.TestNameNeverSelectsAnotherNetwork`.
