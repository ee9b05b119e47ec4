# The routed reference fabric collapses

Found by the measurements of 0.4, and traced by a tester (a model).

**Symptom:** after a reflector's restart, or 5 s of other load, `scenarios/bilvane-routed.yaml` kept over 1,500 threads runnable, and the switches grew until the memory ended.

**Cause:** a late answer to the verification of a routed destination withdrew its IP and flooded its tenant segment, which made more answers late. Each binding also built an index, and raised the collector's headroom.

**Fix:** [late answers](../late-answers.md), and [the index and the headroom](../ip-index-memory.md).

**Tests:** `TestVerificationWaitsForLateRack`, `TestAnswerToEarlierRoundEndsVerification`, `TestSearchBudgetBoundsTheSwitchAndLeavesOtherTenantsAShare`, `TestOnlyFrequentLookupsKeepTheIPIndex`.
