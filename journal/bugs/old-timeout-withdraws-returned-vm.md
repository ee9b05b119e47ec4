# The timeout of an earlier stay withdraws a later one that was acknowledged after it

Found by an independent tester (a model). `test/bugs/recovery/old_timeout_withdraws_returned_vm.py` shows it.

- **Promise:** B4, C16, C18.
- **Trigger:** while rack 1 has no link, its managed VM is detached and attached again with the default sequence, reflector 2 restarts, and the address times out.
  The link returns while reflector 2 is cut off, and the VM becomes `durable`. Reflector 2 then reaches the switches again.
- **Expected:** the address stays.
- **Got:** reflector 2 withdraws the new sequence, and switch 3 lacks the address for about 60 ms, until the rack answers. If the rack's switch has lost its reflectors meanwhile, it lacks it until that switch reconnects (1 run, 10 s).
- **Runs:** 3 of 3 fail. So does a heal of the mesh and the switches at once (1 run). `--control`, without the restart, passes 2 of 2.
- **Cause:** `hasTimedOut` (internal/replication/replica/server_timeouts.go) assumes that a VM which returns after a timeout has a claim time after it. The default sequence of a managed VM dates its attach, however long its rack then has no link.
  `receiveAddresses` (internal/replication/replica/server_merge.go) therefore turns the switch's copy into a tombstone. Unlike in [the known remainder](timeout-misses-number-on-absent-switch.md), the timeout is not delayed.
- **0e3c786:** passes, as does 31b64c7, so this is a regression.

## Fix

A reflector converts a copy only while it has merged the table of every other reflector, so it has each acknowledged stay. The three `higher-number-*` scenarios that the conversion repairs still pass 30 timing streams each.

Tests: the script, and `TestTimeoutCoversAHigherNumberFromBeforeTheStart`. That had an absent reflector, which is now its third case.
