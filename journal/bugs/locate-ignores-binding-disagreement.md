# `locate IP` says that all nodes agree while they have different owners of the IP

- **Promise:** O25.
- **Trigger:** During a partition of the reflectors, a virtual IP moves between two guests on one side. Run `evpn locate IP --all`.
- **Expected:** The new owner, the nodes that still have the old one, and exit 1.
- **Got:** The old owner in rack 2, `8 of 8 nodes asked agree`, and exit 0. The other reflector and its switches have the new owner in rack 3.
- **Runs:** 4 of 4. 0e3c786 has it too.
- **Control:** passes 2 of 2, without the partition.
- **Cause:** `Locate` (internal/ops/operator/locate.go) resolves the IP on one reflector. `askHolders` then compares only the record of that MAC, and never the binding.

Found by an independent tester (a model). `test/bugs/operator/locate_ignores_binding_disagreement.py` shows it.

## Fix

For an IP, `Locate` also resolves it on every node that answered. If the owners differ, it locates the owner of the newest binding.
A node with another owner, or none, disagrees. It uses only requests that 0e3c786 has. `operator.TestLocateComparesOwnersOfIP` shows it too.

**Cost:** one more round of requests per tenant segment for an IP, and up to three more while the owners differ.
