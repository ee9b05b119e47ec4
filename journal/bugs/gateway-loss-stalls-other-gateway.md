# The loss of one gateway stalls the other

Found by a tester (a model).

**Promise:** B3, B7, C30.

**Trigger:** a border router advertises 400,000 prefixes to two gateways, and one gateway is killed.

**How it showed:** the other answers nothing for 1.4 to 1.5 s, and a move in an unrelated tenant segment takes 1.9 to 3.0 s, in 3 of 3 runs. On the same 3 cores the stall was 0.6 s with 200,000 prefixes,
and 2.6 s with 600,000. The control, with 1,000 prefixes, passes.

**Cause:** `auditPrefixes` (internal/interop/gateway/prefiximport.go) sorts and withdraws every slot of an unreachable writer in one call, without the `workBudget` of `importPrefixes`.

**Not fixed.**

**Test:** `test/bugs/gateway/gateway_loss_stalls_other_gateway.py`.
