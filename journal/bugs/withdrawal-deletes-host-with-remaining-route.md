# One VTEP's withdrawal deletes hosts that another VTEP still advertises

- **Promise:** B4, X11.
- **Trigger:** no fault. Two gateways have every session. VTEP 21 advertises 100 hosts of an unlisted Ethernet segment. VTEP 20 advertises them too, wins the tie, and withdraws them 0.3 s later. One gateway gets the withdrawal 50 ms before the other. Scripted speakers send a KEEPALIVE every 30 s, as with default timers.
- **Expected:** the hosts return to rack 921.
- **Got:** switch-1 lacks 40 to 56 of the 100 hosts after 2 s, and hosts are still missing after 10 s. By the code, that lasts until speaker 21's next message.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (withdrawal after 2 s): passes, 2 of 2.
- **Released build (0e3c786):** passes, 2 of 2. This is a regression.
- **Cause (from the code):** both gateways write the move, and the one with the lower version sets `overwrittenAt` (`NoteAddress`, internal/interop/gateway/gateway.go). Its paths explain the record, but `getContradictionTime` notices that only at the next change or correction. By then the path is gone, so `since` is not zero. `selectPath` skips the unconfirmed path to 921, and `importChange` takes `best == nil` as proof and writes a tombstone. That sets `overwrittenAt` at the other gateway, so neither restores the host.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/withdrawal_deletes_host_with_remaining_route.py` shows it.

Doubt belongs to a path, not to its address. A path is doubted when a record outranks it by MAC Mobility, or another node moves the record away from its rack. Losing a tie that this gateway can explain is no doubt, and that is now decided when the record arrives.
