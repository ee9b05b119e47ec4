# An ARP sweep starves the lookups of its tenant

Found by a tester (a model). At a tenth of the documented rate, 99 to 112 of 120 first frames were dropped.

Cause: each poll of a waiting frame took a token for a key that was pending already.

Fix: only a new key takes one.

Tests: `forwarding/arp_sweep_starves_lookups`.
