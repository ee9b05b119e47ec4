# An earlier stay at a third party overrides a later move under an inherited high sequence

Found by an independent tester (a model). `test/bugs/gateway/imported_high_sequence_overrides_later_move.py` shows it.

- **Promise:** B3, C14, C16.
- **Trigger:** an unmanaged VM has the MAC of a deleted VM with the sequence 2^62. While a gateway is cut off from the fabric, the VM moves to its VTEP, and then to rack 2.
- **Expected:** the address stays in rack 2 after the heal.
- **Got:** the VTEP's record replaces it, until rack 2 reclaims it.
- **Runs:** 2 of 2 fail. `--control`, with the sequence 5, passes.
- **Cause, from the code:** the import (internal/interop/gateway/import.go) still adds 1 with `getNextSequence`, but `claimAddress` (internal/edge/learning/learn.go) keeps the number.
- **Earlier builds, 1 run each:** 0e3c786 and 9e7446b pass, so this is a regression of [that fix](reused-high-sequence-misorders-moves.md).

**Fixed** by undoing [the change that caused it](reused-high-sequence-misorders-moves.md). Test: the script.
