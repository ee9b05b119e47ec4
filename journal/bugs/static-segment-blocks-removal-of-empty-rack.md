# `static_segments` keeps an empty rack from being removed

- **Found by:** an independent tester (a model).
- **Promise:** O17, O18.
- **How it shows:** `config apply` refuses to remove the last link of a rack that has never had a VM: "rack 2 has 1 addresses and no other link: move or delete its VMs first". The operator must first remove the key, and wait for the entry to age out.
- **Cause:** `Switch.Reconfigure` in `internal/edge/reconfigure.go` uses `Usage.AddressCount`, which includes the entries of `advertiseStaticSegments`. They also use up `limits.addresses_per_rack`: with 100 static tenant segments and a limit of 50, an empty rack refuses its first VM.
- **Release:** 0e3c786 has it too.
- **Same mistake:** `countAddresses` in `internal/ops/operator`, so `config apply -i` refused too.
- **Fix:** an entry with the rack's own MAC stands for no VM, and neither count has it. No switch ages it after the last link is removed, so the reflectors then withdraw it (`withdrawStaticSegments`).
- **Cost:** the entry stays while a reflector is absent, or while all are of 0e3c786. The check of `config apply -i` lists a rack's addresses instead of one. The reflector's own `addresses_per_rack` still counts the entries.

Tests: `test/bugs/operator/static_segment_blocks_removal_of_empty_rack.py`, `test/bugs/operator/static_segment_blocks_apply.py`, `TestStaticSegmentsCountAsNoAddressOfTheirRack`, `TestStaticSegmentDoesNotBlockRemovalOfRack`, `TestStaticSegmentIsWithdrawnWithLastLinkOfItsRack`.
