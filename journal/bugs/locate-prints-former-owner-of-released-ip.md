# `locate` prints the former owner of a released IP while one reflector is cut off

Found by an independent tester (a model). `test/bugs/operator/locate_prints_former_owner_of_released_ip.py` shows it.

- **Promise:** O25, and docs/operations.md, Locate a VM: "For an IP it prints the owner".
- **Trigger:** one of three reflectors is cut off from every node, but not from the operator. A VM is detached, and attached again with another IP. The operator locates the former IP.
- **Expected:** `not found`.
- **Got:** `locate 10.1.0.2` prints `(IP 10.1.0.3, VNI 100) is in rack 2`. It lists the six current nodes as `DISAGREES ... has no record`, and only the stale reflector agrees. The exit status is 1 in both cases.
- **Runs:** 3 of 3. **Control** (no partition): passes. 5808967 and 0e3c786 pass.
- **Cause:** since cf03937, `Locate` takes the record of any other reflector after `ErrNotFound`. `locateRecord` then finds the newer version, and does not check that it still has the IP.
- **Fix:** the fallback ignores a record of which the source has a newer version with another IP.
