# A former gateway's routes stay in use

Found by a tester (a model). `test/bugs/forwarding/moved_gateway_keeps_withdrawn_route.py` shows it. [Who withdraws an external route](../external-routes.md) has the cause and the fix.
