# A cut between two gateways removes every external route

Found by a tester (a model). `test/bugs/forwarding/mesh_partition_withdraws_external_routes.py` shows it. [Who withdraws an external route](../external-routes.md) has the cause and the fix.
