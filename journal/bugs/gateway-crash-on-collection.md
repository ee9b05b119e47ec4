# Every gateway reflector panics when an emptied tenant segment is collected

**Promise:** a crash; C34, X9.

**Trigger:** the last records of a shared tenant segment include an IPv4 binding (a VM's second IP), and are collected while no switch subscribes. In the script the VM migrates to a third-party switch, which later disconnects. Deleting the VM and removing its rack by `config apply` does it too, without any speaker (2 of 2). `tombstone_retention` (6 s) and `segment_hold_down` (300 ms) are the defaults divided by 100.

**Expected:** the reflectors keep running.

**Got:** both exit together with a nil pointer panic in `gateway.rescanSegment`. After a restart they panic again, once per retention period: at 9.5, 16.0, 22.5, 29.1 and 35.6 s. The panic precedes the commit of the deletion.

**Runs:** 4 of 4. **Control** (one IPv4 address): passes, 2 of 2.

**Cause:** internal/replication/replica/server_retention.go:198 deletes the binding, so `NoteBinding` (internal/interop/gateway/gateway.go:101) queues a rescan. Line 199 then deletes the empty table. internal/interop/gateway/export.go:263-264 calls `CountLive` on the nil result of `GetTable`.

**Fix:** return from `rescanSegment` if the table is nil.

**Elsewhere:** export.go:118 also dereferences `GetTable`, but only for a live record. `getRecord` and `auditSegment` check for nil.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/gateway_crash_on_collection.py` shows it.

`rescanSegment` returns if the table is gone. A queued VNI was the only reference that outlives a table: the other uses of `GetTable` in the gateway and in `orphans.go` either check for nil or start from a live record.
`gateway.TestGatewayWithFaultySessionsUndoesNothing` collects tenant segments with bindings. No cost.
