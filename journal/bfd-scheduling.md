# Scheduling BFD packets

## Problem

Process wake-ups, not bytes, limit a full-size lab on one host. A switch has about 9 BFD sessions and
a rack process about 375. With RFC 5880's independent random jitter, each packet needs its own wake-up.

## Options

These were compared by reasoning, not by measurement.

| option | result |
|---|---|
| Random 0-25% jitter per session | One wake-up per session and interval. Rejected. |
| Deadline at 98% of the interval; send from 75% on if the process is awake | Sessions less than 23% of an interval apart merge. Sessions further apart never do: with phases 0 and 25 ms, each sees the other's wake-up at about 50% of its own interval. |
| The same, and a packet that reports a state change does not restart the interval | Chosen. Sessions that start in one wake-up stay in it, whatever happens to their links. |
| A grid on the monotonic clock | Aligns sessions created later too, but wakes every process of a host at the same instant. Rejected. |

The interval also stays at 50 ms while a session is down, instead of the RFC's 1 s. A repaired link
would otherwise use up to the whole 1 s deadline of a move before its first packet.

## Stalls

A process that is at least half an interval late postpones detection by its lateness, up to one
detection time. A full detection time for every small delay could postpone a real failure
indefinitely on an overloaded host.

## Cost

`Advance` of a rack process visits every session instead of keeping a timer heap: 4.9 to 8.0 µs for
125 racks with 3 links each (`BenchmarkIdleAdvance`, three runs on a shared 32-core EPYC VM).
