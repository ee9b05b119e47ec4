# The upgrade to session version 4

## Problem

0.3 kept running beside 0.2 with about 900 lines of code, 38 scripts and seven open bugs. 0.4 raises the session version instead, and has no code for an older session.
With a build that differed only in that number, `evpn restart --all`, the documented upgrade, restarted one reflector, failed after 60 s and left it not serving.

## Decision

The upgrade builds a second fabric from half of the nodes. Links and tunnels change only by additions, so a rack uses switches of both versions, and rack processes come last.
In `TestUpgradeFromPreviousRelease` no datagram of about 70,000 was lost in steps 2 to 5, and the longest silence was 16 ms (two runs). The restart of the rack process cost its TAP guests 0.8 s.

`evpn restart` must not start such an upgrade, but no single party knows both versions:

| who checks | covers | misses |
|---|---|---|
| The command compares each switch and reflector with its own build | `--exec`, and rack processes that would come too early | an operator who still runs the command of 0.3 |
| The node asks the installed binary | a downgrade | nodes of 0.3, which have no such check |
| The installed binary, in `config validate`, asks its parent process | nodes of 0.3 under the command of 0.3, since they run that before they execute it | a node without an admin socket |

All three are built, and the test triggers each. Nothing stops `--exec` under the command of 0.3, or a plain `systemctl restart`, so the steps install a binary only when its node is due.
