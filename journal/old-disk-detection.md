# The racks could tell an old disk from a current one

An attempt that is not in the product. [The patch](old-disk-detection.patch) has its last version, with tests.

## Problem

Every reflector restarts from an old disk, and switches restart without their logs. No watermark has passed those disks, so they counted as intact, and the reflectors served before the racks had announced their VMs again.
A switch then took a location that was older than one it had had, for up to a round trip. That [was given up](indistinguishable-histories.md#a-join-ends-before-a-new-route-arrives), since an old disk looks like a current one.
It does only to the reflectors and switches. A rack that has kept running knows what was acknowledged to it.

## Options

| option | `join-precedes-own-deletion`, wrong | dense 960101148, wrong | cost |
|---|---|---|---|
| none | 19 of 30 | 9 of 30 | |
| every recovery without a serving reflector asks for routes | 0 of 15 | 0 of 15 | after a power loss with intact disks, nothing forwards until every rack has announced every VM, as in a cold start. Rejected by that reasoning |
| only a recovery whose disk is shown to be old | 0 of 30 | 3 of 20, with 1 address instead of 18 | `empty-disk-skips-a-reflector` is late in 5 of 30 streams, and `late-reports-of-one-way-link` loses addresses in 5 of 100. Both had none |
| the same, unless a copy has supplied a claim that is as recent (the patch) | 0 of 30 | not run | the first passes again, and the second loses addresses in 1 of 30 |

A rack answers a starting switch's request for its held time with the time of its latest acknowledged arrival, and the switch passes that on in its Hello.
If that is over 2 s after the last commit of a recovering reflector, and no serving one is in reach, the markers need routes, and their answers wait for the [end markers](end-marker.md).

The 2 s cover a reflector that has not acknowledged the route itself, and commits every 500 ms. Without them, every power loss under load would count as old disks.
A reflector that had stopped before the others, and returns with them, also asks for routes. That costs only time.

## Why it is left out

In `late-reports-of-one-way-link`, a reflector that was stopped for 7 s returns alone, so its disk is indeed old. With the wait for the racks it sometimes does not serve before the next partition.
The restarted switches then get no table, and a later recovery ends in [a denial of moved VMs](indistinguishable-histories.md#a-rack-denies-a-vm-that-has-moved). No rule of the patch is broken there, but a saved scenario that passes would have a wrong answer.

## What it would leave

- The racks have restarted too, or the disk is less than 2 s older than the last arrival, or only deletions have followed it.
- The rack's answer reaches its switch only after the Hello.
