# A gateway exports the IP of a resumed guest late

Found by an independent tester (a model). Open, and not attempted. `test/bugs/connectors/stopped_guest_loses_exported_ip.py` shows it. 0e3c786 does not have it.

**Trigger:** a guest is stopped for 10 s while a host behind FRR sends to it.

**Got:** FRR lacks its MAC/IP route for about 12 s after it resumes. The MAC route stays, and no datagram was lost.

**Probable cause:** `verifyDestination` withdraws the unanswered IP, and the later probes back off. That verification repairs [a wrong answer](neighbor-suppression-keeps-former-owner.md), which is worse, so it stays.
