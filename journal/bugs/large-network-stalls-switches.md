# A change of a large network stalls the switches

Found by a tester (a model). `test/bugs/limits/large_network_stalls_switches.py` shows it. [A network of 1,024 subnets costs cubic time](many-subnets-stall-nodes.md) has the cause and the fix.
