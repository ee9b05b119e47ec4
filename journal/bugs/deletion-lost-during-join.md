# A switch confirms a deletion that the reflectors have lost during its join

Found by random simulation: `dense` seed 72013296, at 164c26c.

**Got:** the only reflector acknowledges a deletion while the switch still joins the tenant segment, and loses its disk. The other returns with the live address, which then stays.

**Cause:** at the end of a join, the switch compared only the versions of its route and of the table. A withdrawal has the version of the record that it withdraws.

**Fix:** `resumeJoinTask` counts a withdrawal as lost if the table has its version live. The rack gets no verdict, and announces it again.

**Test:** `TestDeletionThatTheJoinLacksGetsNoVerdict`. The scenario fails at 164c26c, and passes there with this change.
