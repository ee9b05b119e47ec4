# `locate` and `trace` call a durable VM unknown while one of two reflectors is cut off

- **Promise:** O25, O27.
- **Trigger:** One of two reflectors is cut off from every node, but not from the operator. One VM is deleted, and another is attached and becomes durable.
- **Expected:** `locate` prints the new VM's rack, and that rr-1 has no record. `trace` delivers.
- **Got:** Both say `not found on rr-1` and exit 1, also with `--all`, although the other reflector and all four switches have the VM.
- **Runs:** 3 of 3. 0e3c786 has it too.
- **Control:** passes 2 of 2, without the partition.
- **Cause:** Neither reflector has a majority, so `SelectSource` (internal/ops/operator/source.go) takes the first with the most addresses, although that hears no switch. `findRecords` (internal/ops/operator/locate.go) asks no other node.
- **Same mistake:** If the new VM reuses the deleted one's IP, `trace` takes the old MAC and reports `DROP unknown_address`. `forget` uses the same lookup (not run).
- **Proposed fix:** ask every serving reflector before "not found". Without a majority, prefer the reflector that hears the most switches.

## Fix

A table is current only for the switches that its reflector hears. Without a majority, `SelectSource` ranks by reachable switches before addresses, which also serves `trace` and `forget`.
`locate` asks the other reflectors before it reports "not found". `trace` and `forget` do not, because they would act on a record that may be stale.

Go tests: `TestIsolatedReflectorIsNoSource`, `TestLocateFindsVMThatSourceLacks`.

Found by an independent tester (a model). `test/bugs/operator/locate_trusts_isolated_reflector.py` shows it.
