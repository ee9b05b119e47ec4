# A checkpoint in parts is not atomic

At 10c68de0, four of four full-size runs without TLS had 1 to 3 `final_mismatches`, such as "switch-1036 has a checkpoint of tenant segment 5056 with 74 addresses that differs from its log, with 0". The runs at 9e83c425 had none.

Between those, 1f128359 had cut the lab's checkpoint into parts of 262,144 addresses, so that a reflector with 10 million does not stall. A switch of the reference fabric then wrote three parts instead of one.
The checker compares all parts with the log at the time of the last. A switch that leaves an idle tenant segment between two parts has its digest in the first, and no table at the end. That cause is from reading the code: the histories were not kept.

A part now has 2,097,152 addresses, so each node of the reference fabric writes one, as before. The checker is unchanged.

A switch with a larger table could still raise this false alarm. So the recorder now notes each tenant segment that changes after its part, and the last part repeats its digest.
That leaves the checker's one instant true, which is simpler than a comparison of each digest at its own time. **Test:** `TestTableChangesBetweenThePartsOfACheckpoint`.
