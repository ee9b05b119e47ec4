# A retired rack keeps its prefixes

Found by an independent tester (a model). `test/bugs/operator/retired_rack_keeps_prefixes.py` shows it.

- **Got:** after `evpn retire --rack`, its prefixes stay in `show routes`, in the counts and in every store. They attract no traffic, because their VMs are withdrawn.
- **Cause:** only a rack's own switches wrote its slots.

**Fixed.** `retire` writes their tombstones. A rack that only times out keeps its records until it returns or is retired.
