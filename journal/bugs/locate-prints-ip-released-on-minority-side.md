# `locate` prints the former owner of an IP that was released on the minority side

Found by an independent tester (a model). `test/bugs/operator/locate_prints_ip_released_on_minority_side.py` shows it.

- **Promise:** O25: `locate` names the disagreeing nodes.
- **Trigger:** a partition separates one of three reflectors and the switches of rack 2 from the rest. A VM of rack 2 is detached, and attached again with 10.1.0.3 instead of 10.1.0.2.
- **Expected:** `locate 10.1.0.2` prints no rack, or names the stale nodes.
- **Got:** it prints `(IP 10.1.0.3, VNI 100) is in rack 2`. The three current nodes are listed as `DISAGREES ... has no record`, and the four stale ones agree. The exit status is 1.
- **Runs:** 3 of 3. **Control** (no partition): passes. 0e3c786 fails.
- **Cause, from the code:** the [earlier fix](locate-prints-former-owner-of-released-ip.md) covers only the fallback in `Locate` (internal/ops/operator/locate.go). Here the source itself is stale. `locateRecord` finds the newer version, and does not check that it still has the IP.

## Fix

An owner counts only if its newest record has the IP, or a node has a binding of it. Otherwise `locate` looks for another owner, and without one reports "not found" and names the stale nodes.

Tests: the script, `TestLocateFindsNoFormerOwnerOnStaleSource`.
