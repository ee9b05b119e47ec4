# Fabric time

## Problem

Unmanaged moves more than 2 ms apart must be ordered across sites that are 20 ms apart, with no leader.

## Design

A request and its reply bound the peer's offset from both sides. Stepping forward to the lower bound can never pass the peer, but
leaves an error of one one-way delay. Stepping to the midpoint removes it if the path is symmetric.

A switch whose own bounds are wide takes the upper one and waits out the width before it probes. An answer then shows that the VM was
there at that fabric time, whatever the asymmetry.

## The midpoint ratchets under load

Queueing delay is not symmetric. A reflector overshot, the others followed, and each step was announced and restarted fast polling on 4,500
sessions, which made more queueing delay. An idle fabric used 29 cores and never settled. It happened again when clock requests moved into
the same wake-up as 210 BFD packets, and so always left late.

A midpoint now counts only if it is over 1 ms ahead, the host has been quiet for 5 s, and six samples had the shortest round trip. Before that
last rule one full-size run had 709 stale overrides, and the examples shown were all of one VM that moved twice in 5 ms; the next run had none.
One pair of runs does not prove the cause.

**Not built:** lower bounds only, with every switch waiting one cross-site delay before it probes. That needs no symmetry at all, and adds that
delay to every unmanaged move.

## The wait before a probe

A later run still had 15 stale overrides; the example shown was of claims 3 ms apart. The reasoning that a clock error under 2 ms is excused was wrong: a switch may take its number just before the VM leaves, however far apart the moves are.
So the wait before the probe must cover the whole error. It is now the width of the switch's own bounds plus half the cross-site round trip, at most 5 ms.
