# A frame with under 4 bytes of payload reaches the host

Found by a tester (a model): 10 of 10 arrived, from a local and from a remote guest. Cause: the library's selector for "match all" has one key, and u32 does not match a key beyond the end of the packet.

Fix: a selector without a key. The next check of an interface replaces the filter of 0.4. Test: `isolation/short_frame_reaches_host`.
