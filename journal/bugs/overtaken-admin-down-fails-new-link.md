# An overtaken AdminDown fails a link that has just come up

**Found** when other changes shifted the timing of `TestPauseOfReflectorsDoesNotMultiplyProbes`. The failed link that it reported was at the cold start, 0.29 s into the run, and not in the pause.

**Cause:** a starting switch sends AdminDown periodically, and Down as soon as it has its table. The underlay reordered the two. The rack left Init for Down, and the switch, which was Up by then, declared the link failed.
The link was up again after 5 ms, but had counted as a failure. 0.4 has the same code.

**Fix:** a session takes a new discriminator when it leaves AdminDown, and its peer ignores an AdminDown with the former one.

**Test:** `TestOvertakenAdminDownFailsNeitherEnd`.

**Not fixed:** with `-script-seed 3`, the burst after the 10 s pause of that test fails about 6 links per node, also in 0.4. The test's underlay is one queue of 100,000 packets a second, without a class for BFD. It was not traced further.
