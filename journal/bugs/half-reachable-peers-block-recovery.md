# A reflector without TCP, or a switch behind a path MTU black hole, stops every recovery

Suspected by an independent tester (a model). At 0e3c786 no restarted node serves while either lasts.

## Fix

`test/bugs/recovery/half-reachable-peers-block-recovery.py` shows it. Both peers answer probes and deliver nothing, so they are [excluded](tcp-blocked-switch-blocks-recovery.md), and each restart takes under 7 s.
