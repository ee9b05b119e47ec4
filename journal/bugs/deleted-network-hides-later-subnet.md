# The deletion of a former network hides a subnet

Found by a tester (a model): after a heal, a subnet without a conflict was never routed. Cause: a network's tombstone counted for the version of a VNI only while its subnet was live, so a merge could lower the version below the rack's.

Fix: it always counts. Tests: `networks/deleted_network_hides_later_subnet`, `vrf.TestMergeNeverLowersSubnetVersion`. The script now makes its conflict by a late restore. It fails in 0.4, and its control passes.
