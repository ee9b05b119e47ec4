# A switch drops a burst that its buffer has held through a pause

Found by a tester (a model). One guest sent a single burst of 4,854 datagrams during a pause of its switch. They filled 84% of the receive buffer, and the kernel dropped none. The switch then dropped 1,028 (P7). 0.4 forwards all.

**Cause.** `usage.isQueueTooLong` drops from `maxBufferUsage` on without `minOverloadTime`, also if the buffer is already draining and has only one sender's frames.

Not fixed. docs/guest-traffic.md states the threshold.

Test: `forwarding/short_pause_drops_buffered_frames`.
