# The loss of one gateway stalls the other

Found by a tester (a model).

**Promise:** B3, B7, C30.

**Trigger:** a border router advertises 400,000 prefixes to two gateways, and one gateway is killed.

**How it showed:** the other answers nothing for 1.4 to 1.5 s, and a move in an unrelated tenant segment takes 1.9 to 3.0 s, in 3 of 3 runs. On the same 3 cores the stall was 0.6 s with 200,000 prefixes,
and 2.6 s with 600,000. The control, with 1,000 prefixes, passes.

**Cause:** `auditPrefixes` (internal/interop/gateway/prefiximport.go) sorts and withdraws every slot of an unreachable writer in one call, without the `workBudget` of `importPrefixes`.

**Fix:** since [equal records are not withdrawn](../external-routes.md), the script passes. But the audit still visited every record in one step, at each change of the topology, and withdrew all that differed.
It now starts only when a gateway goes out of reach or a speaker's table is complete, and visits 1,024 slots per step.
The audit of addresses, which any new session starts, took a whole tenant segment per step. It now walks an indexed set, with the same budget.
The withdrawal of a retired gateway's records sorted them all at once, and now takes them from the table by bucket.

`BenchmarkAudit`, with 200,000 addresses and prefixes, in three alternating runs on a busy machine:

| longest step | before | after |
|---|---|---|
| the other gateway is lost | 264 to 360 ms | 1.7 to 2.2 ms |
| a speaker connects | 193 to 324 ms | 1.2 to 1.4 ms |

**Cost:** an imported address takes 678 bytes instead of 624, and 200,000 take 510 to 580 ms to import instead of 450 to 480.

**What remains:** `rescanSegment`, after a change of a rack's next hop, still reads a whole tenant segment in one step.

**Tests:** `test/bugs/gateway/gateway_loss_stalls_other_gateway.py`, `TestAuditsKeepWorkBudget`.
