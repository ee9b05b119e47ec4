# Raising `learning_rate` by a reload stops all learning in a rack

- **Found by:** an independent tester (a model).
- **Promise:** S14, O17, B3.
- **How it shows:** A rack learns 300 VMs at `limits.learning_rate: 5`, without a drop. After `config apply` raises the rate to 20,000, its switches refuse new VMs and arrivals of every tenant segment as `rate_limit`. `vm migrate` succeeds, and the address stays in the old rack. The script observes 8 s. By the code it lasts until the old rate would have refilled the bucket: 60 s here, and 11 minutes after a full burst at 100/s.
- **Cause:** `TokenBucket.Take` in `internal/core/fabric` stores the instant at which the bucket is full, and compares it with `burst / rate`. `Switch.Reconfigure` in `internal/edge/reconfigure.go` does not rescale the buckets of the links and tenant segments, so the same instant means 4,000 times the debt.
- **Release:** 0e3c786 has it too.
- **Same mistake:** a raised `broadcast_rate`, and a lowered `addresses_per_rack`, which is the burst. No other bucket has a reloadable rate.
- **Fix:** a bucket's state is valid for one rate and burst, so a reload that changes `limits` refills every bucket (`RefillBuckets`).
- **Cost:** one more burst at such a reload, as after a restart.

Tests: `test/bugs/recovery/raised_learning_rate_stops_learning.py`, `TestRaisedRatesApplyAtOnce`.
