# A subnet stays unrouted after its overlap has ended

Found by two testers (models): with one reflector down, 0 of 10 pings passed although no node listed a conflict. Cause: the removal raised only the removed VNI's version, and a rack takes an equal version only from a complete mesh.

Fix: a call that removes or changes a subnet also rewrites those that it overlapped. Deriving a subnet's version from all of its network's records was rejected: a cut-off switch would stop routing every subnet after a change of one. Tests: `networks/resolved_overlap_stays_unrouted`, `vrf.TestEndOfOverlapRaisesVersionOfOtherSubnet`. The script now makes its conflict by a late restore. Without `force`, which 0.4 lacks, it fails there and its control passes.
