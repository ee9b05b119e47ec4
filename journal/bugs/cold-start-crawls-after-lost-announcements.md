# A cold start crawls after lost announcements

**Found** by a tester (a model), in 0.4: with 12 reflectors and 1.6 million addresses in two tenant segments, one rack process was still unfinished after 270 s, on an idle fabric. It showed in 2 of 4 further runs.

**Cause.** The process was not stuck: the reflectors' counters showed about 1,000 new addresses a second. Its window is 512 announcements plus the acks of the last 500 ms. Those that a failed link or an expired lease had lost stayed in flight until
their retry, and a retry is due later than the first announcement of every other VM of its rack. So the window stayed full, and the process made its least step every 250 ms.

**Fix.** One announcement a second is a sample. If it has an ack after 1 s, the earlier ones that still have none no longer count. A fabric that is merely slow acknowledges in order, so its window stays.
Sending the retries first was rejected: on a saturated host most acks are late, and their retries would take the few steps that it makes.

**Test:** `TestLostAnnouncementsDoNotFillTheWindow`. Without the fix, 15,895 of 40,000 VMs had an ack after 12 s.
