# A reader broadcasts any frame by a trace

It has the cause and the fix of [the unicast case](reader-injects-frames-by-trace.md).
