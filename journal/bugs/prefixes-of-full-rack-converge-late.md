# The prefixes of a full rack converge late

Found by a tester (a model). It is also in 0.4. It breaks C32, convergence within 5 s.

A rack has 16,000 VMs with one prefix each. While its switch has no reflector, 250 of them replace their prefix. 5 s after the heal the reflector had 85 of those, and all after 14 s. The switch reported itself settled meanwhile.
It also showed after a restart of every reflector with an empty disk. The pages are shared, so any tenant's change in that rack waits.

**Cause.** A switch without a reflector ignores the slots that its rack pushes. It then requests `maxPageRequests` (4) pages of 64 slots per report, and a rack reports every 250 ms. So more than about 80 differing pages miss the deadline.

**Fix.** The last slot of a page starts the next request, so the burst stays at 4 pages. One report starts at most 32, which bounds the cost of pages that stay different, as for refused declarations.

**Test:** `limits/prefixes_of_full_rack_converge_late`.
