# A full disk keeps a guest with many IPv6 macvlans in its rack

Found by an independent tester (a model).

- **Promise:** H6, and "A full disk refuses only a new VM" in `docs/hosts.md`.
- **Script:** `test/bugs/lifecycle/full_disk_blocks_guest_with_probe_targets.py`.
- **Trigger:** A guest has 50 macvlans with only link-local IPv6 addresses. The file system of `ADMIN_SOCKET.vms` is full.
- **Got:** `vm migrate` fails with `no space left on device`, in 3 of 3 runs. The VM's file has 4,331 bytes.
- **Cause:** `overwriteFile` (`internal/daemon/vmfiles.go`) refuses a file above one page. `listSavedTargets` (`internal/rack/targets.go`) bounds the count of targets, but each takes about 60 bytes.
- **0e3c786:** passes, as does 9e7446b. It is a regression of 5b7670e.

## Fix

What a guest sends must not keep a call from being saved. If the disk is full and the new content exceeds one page, it omits the IPs of the further MACs. That includes `further_ips`, which had the same effect.
`overwriteFile` also takes a longer file: its one write ends with a NUL byte, after which a reader ignores the rest, so the process may end before the truncation.

**Cost:** after a restart from such a file, a silent further MAC is probed only at an IP that a switch knows.

Tests: the script, `TestFullDiskSavesOfferOfVMWithEveryFurtherIP`, `TestOverwrittenFileIsReadBeforeItsTruncation`.
