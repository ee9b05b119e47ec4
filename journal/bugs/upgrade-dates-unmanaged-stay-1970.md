# An unmanaged VM from a file of 0e3c786 has a stay that began in 1970

Found by an independent tester (a model) in the code, and not shown on real processes.

**Cause:** such a file has no `revision`, and `restoreRevision` took the zero for the start of the stay. Any claim of another rack, however old, then counted as a later move.

**Fix:** the stay starts at the file's modification time, because 0e3c786 wrote it at the attach and at each change of state. The time of the restart would outrank a move during the downtime.

`TestStayOfOutdatedFileStartsAtItsModificationTime` shows it.
