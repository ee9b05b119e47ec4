# K62: a migration without `vm pause` loses frames

Row K62 of the known bugs, from the developers' own notes (models).

**Got:** the destination reads none of 20 frames that are sent while the guest is stopped. With `vm pause` it reads all.

**Open.** The source rack [cannot see](../migration.md) that the guest has stopped.

The expected failure `test/bugs/guests/migration_without_pause_loses_frames.py` shows it.
