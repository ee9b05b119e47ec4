# A resumed switch revives a deleted address

- **Found by** random simulation: `dense` seed 1051002229. Promise: B3. It needs no lost or old disk.
- **Trigger:** a switch is paused for longer than `tombstone_retention`. Meanwhile a VM moves into its rack and is deleted, one of its reflectors restarts, and the tombstone is collected.
- **Cause:** the new session states the watermark, so the table counts as behind and drops its pending changes. Only then does the switch read the move from the socket of an old session. That became a pending change,
  and a pending change is sent as a plain copy, behind the switch's statement of the watermark. The reflector trusted it.
- **Fix:** an old record that a table merges while it is behind makes the table due for an offer. The answer has it as an unverified record.

Test: `TestTableThatIsBehindSendsNoLateChangeAsACopy`. The shrunk seed failed in 1 of 15 timing streams.
