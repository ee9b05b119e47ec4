# A restarted switch that never served while moves went on

## Problem

One run of `capacity.yaml` at 6,000 moves/s, on a host with 587 s of steal time, had 8,994 final mismatches such as "switch-0 does not use rack 1321 via switch-684". A run at 10,000 had 8,996. No history was kept.
8,994 is 6 links times the other 1,499 switches, and switch-684 is in the site whose switch the scenario kills. So one restarted switch had not raised its links 37 s after its start, and no address was wrong.

A start waited for an instant at which no import was joining, and a reflector's session had no outstanding request. The moves into the switch's racks continue through its siblings, and each that brings a tenant segment starts a join:
about 5 a second at 6,000 moves/s. With joins that take *t*, the chance of such an instant is e^(-5t). So the switch stayed out while an overload made joins take seconds, and served once the backlog had drained. A new session of a running switch waited in the same way.

## Reproduction

| attempt | result |
|---|---|
| 180 switches on 3 cores, a surge of 4,000 moves/s, both restarts, and 44 s of tail | not reproduced: the switch served after 0.8 s. The backlog waited in the racks, so joins were fast |
| the simulator: 8 switches, 8,000 tenant segments of one VM, 150 ms of delay from the reflectors, 200 moves/s | the switch served after 3.6 s |
| the same at 500 moves/s | after 12.2 s. No overload is needed, only overlapping joins |

## Options

| option | verdict |
|---|---|
| Wait at most a second for an instant without joins | a timer in place of the rule |
| Exempt only the joins that a streamed change causes | the subnets that such a join brings, and a running switch's own joins, would still overlap |
| **Wait for the imports that exist when the reflector is complete** | chosen. The reflector lists the tenant segments of the racks before its Readiness. A later one is new to the racks, and the switch treats it as any running switch does |

The last row's start took 2.4 s instead of 12.2. `TestRestartedSwitchServesWhileJoinsOverlap` fails without the change. The state `synchronized` that operators see still means that nothing is outstanding.
