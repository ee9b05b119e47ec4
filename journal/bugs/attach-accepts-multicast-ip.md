# `vm attach` accepts a multicast `ip`

- **Promise:** H5.
- **Trigger:** `/v1/vm/attach` with `ip: 224.0.0.1`.
- **Got:** The call succeeds, although the configuration refuses such a VM.
- **Cause:** `validateVM` checked only that the IP is set.

## Fix

Found by an independent tester (a model). An attach refuses an `ip` that is multicast or broadcast.

Test: `TestAttachRefusesGroupIP`.
