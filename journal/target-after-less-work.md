# The target, once recoveries do less work

## The question

0.4 started the target after 225 s, and its move p99 was 37 s ([where the time went](where-the-time-goes.md)). The reproductions on one machine now pass, but none has 48 reflectors with 375 sessions each and 10 million addresses.
**Does the target now carry its load through its faults, and what ends next?** The smallest cluster is again one machine of 8 cores per site, and a few more for the fullest sites.
