# After the loss of one disk, a switch sweeps the only copy of an acknowledged address

Found by an independent tester (a model).

**Promise:** C18: a skipped source is "merged when it returns". The known issues name only the loss of every disk.

**Trigger:** reflector 1 acknowledges a VM while reflector 2 is stopped. The VM's switch fails, switch 3 is cut off, and reflector 1 loses its disk.
Both reflectors start, reflector 2 with its intact disk. Switch 3 returns after a collection.

**Expected:** switch 3 keeps the address. **Got:** it deletes it 2.3 s after the heal. No node has it until the VM's switch returns.

**Runs:** `test/bugs/recovery/one_lost_disk_sweeps_only_copy.py` fails 3 of 3. `--control` passes.

**Cause:** the table of reflector 2 is continuous, so `HistoryLostAt` is zero, although no reflector has what reflector 1 has accepted alone.
`Import.hasLostSource` delays the sweep only by `sweepDelay`.

**0e3c786:** has it (1 run).

**Fix:** at the first restart of a reflector, the switch notes which of its records fewer than two reflectors had. It sweeps those only once a switch of their rack has been heard for 1.5 s, or after an hour (`mayBeOnlyCopy`).
A rolling restart with intact disks therefore postpones nothing. Test: `TestRecordOfOneReflectorIsKeptUntilItsRackIsHeard`.

**Cost and remainder:** such a record stays for as long if it was deleted and its rack has then failed. The other nodes still lack a live one until its rack returns.
Reporting a lost history for every empty disk would repair that, but would stop aging for an hour after each replaced disk, because some switch is always absent.

The expected failure `test/bugs/recovery/one_lost_disk_withholds_only_copy.py` shows what remains.
