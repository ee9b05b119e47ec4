# K19: no aging while a reflector is absent

Promise: C33, which documents this limit; the brief sets no aging deadline.

Trigger: reflector-2 stops, switch-1 restarts, and an unmanaged VM is detached, with `address_timeout: 2s`.

Expected: no address 15 s later if switch-1 serves, or no answer; convergence within 15 s.

Got: rack 1 until reflector-2 returns.

Runs: 2 of 2 exit 1. The control keeps reflector-2 running: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Status

Found by an independent tester (a model). `test/bugs/known/k19_no_aging_without_reflector.py` shows it. Open.
