# A deleted address returns from a switch that has a higher number of its stay

Found by random simulation. It was the most frequent wrong answer of `dense` seeds, and is a case of K14.

**Got:** a switch advertises an unmanaged VM again under a new number, and the reflectors that have it restart without it. The VM is deleted, and the lower number times out while a switch with the higher one is absent.
That switch returns, and the address is back for 0.5 to 1.7 s.

**Fix:** a reflector turns a switch's copy into a tombstone if some reflector has started between its claim and a timeout in the same rack (`hasTimedOut`). A VM that has returned after the timeout has a later claim.

| option | why not |
|---|---|
| hold timeouts while a switch is absent | some switch always is |
| number the tombstone by the rack's silence | [tried before](k19-no-aging-without-reflector.md), and it lost addresses |
| compare the claim only with the withdrawal time | that is the time of the acceptance, rounded to 2 s, so a VM's return can precede it |

**Remainder:** a copy from a reflector is not converted, so the hold of K19 and the lagging mesh of K14 stay.
If a timeout waits in a paused reflector across another's restart, a VM that has returned meanwhile may be withdrawn until its next probe.

**Tests:** `TestTimeoutCoversAHigherNumberFromBeforeTheStart`, and `journal/open/higher-number-*.yaml`, of which two were wrong in 30 and 6 of 30 timing streams.

This repair and its unit test were replaced by [the dated timeout](../timeouts.md).
