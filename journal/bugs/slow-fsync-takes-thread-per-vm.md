# A slow configuration disk makes a rack process create about 1,000 threads

- **Promise:** None is explicit. The Go runtime ends a process at 10,000 threads.
- **Trigger:** The inventory moves 3,000 VMs to another rack process, which restarts. Each `fsync` of the first process takes 1 s.
- **Expected:** A bounded thread count.
- **Got:** 926 and 1,199 threads. The crash was not reproduced: no larger case was run with a delay.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** `markChanged` (internal/daemon/vmfiles.go) starts one goroutine per VM, and each now blocks in the `fsync` of `copyPath` (internal/daemon/vmcopies.go), without a concurrency limit.
- **0e3c786 and 012c370:** 012c370 passes (1 run). 0e3c786 was not run.

Found by an independent tester (a model). `test/bugs/lifecycle/slow_fsync_takes_thread_per_vm.py` shows it.

**Fix:** at most 32 copies are written at once. Test: the script.
