# An on-demand switch takes an older location of a record that it has just dropped

**Found** by a lab run on saturated cores: 160 switches with `import: on_demand`, 800 moves/s, and a restart of all 16 reflectors from old disks. Promise: B3. The rule dates from 0.4; that release was not run.

**How it showed:** one `stale_overrides`. A VM moved to a rack of the switch, and 5 ms later to another. The switch had the second location, reduced its whole table to the resolved keys 65 ms later, and after another 185 ms had the first one for 25 ms.

**Cause,** from the history and by reading. An acknowledgement is preceded by the current record, which overtakes a standby feed's log. So the switch knew that every reflector had the second move, and dropped the record.
Its next request replaced the reflector's filter before that log was flushed. The first move passed the filter, as it points to a rack of the switch, and the second did not.
The switch counted that change as the reflector's answer to a lookup.

**Fix:** on demand, a change counts as an answer only while no request for its tenant segment is outstanding, because an answer flushes the log. The key's own lookup, which is sent anyway, resolves it meanwhile.

**Rejected:** to flush the log before each acknowledgement. The answer to a lookup overtakes the log too, and each route would cost a standby batch.

**Test:** `TestChangeBeforeTheAnswerToARequestResolvesNoKey`. The lab run has not shown it a second time, with or without the fix.
