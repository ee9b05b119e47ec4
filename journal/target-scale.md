# The target on many machines

## The question

Each dimension of `scenarios/target.yaml` can be run alone on 32 cores, but not all together: the median switch imports 6.17 million addresses, which is 37 billion entries in 6,000 switches, or over 1 TB.
**What breaks when sites, switches, addresses and the rate of changes grow together?** Memory sets the size of the smallest cluster: about 2 TB, which comes with about 500 cores.

A rehearsal at an eighth of each dimension, on 12 machines, tests the scripts and the check first.
