# A script's rival definition is sometimes refused

Found by a developer (a model), as a setup error of `recovery/reassigned_subnet_leaks_at_cut_off_switch` on a busy host.

**Cause:** the script defines one VNI on both sides of a partition, which share rack 2. In its first hour a reflector [takes definitions from racks](../lost-networks.md), so the second side can learn the first one's and rightly refuse its own.
With 2 s between the calls that happens in each build tried, a7c49262 too.

**Fix:** the script first restarts its reflectors, which then have stores of their own. It then passes with that pause too. No check has changed.

The script now takes its rival definitions from backups, so it needs no such restart. It fails if a switch sends no revocation.
A first attempt made the calls for a backup right after partitioning the switches, and they still got the records after the reflectors' SIGKILL and the heal, most likely by TCP retransmission. The helper now waits until the sessions are closed.
