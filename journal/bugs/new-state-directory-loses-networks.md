# A restart of every node after a change of `state_directory` loses the networks

- **Promise:** R3, O20.
- **Priority:** 2.
- **Trigger:** `config apply -i` saves another `state_directory`. Every node then stops and starts, as in a planned shutdown or a power failure, before a rolling restart.
- **Got:** Every node is settled, and no network exists. No disk is lost: the stores are still in the former directory, and no status names them.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. The inventory changes `bfd_interval`, which needs a restart too.
- **Cause:** A reflector with another `data_dir` starts with an empty store. Unlike a rack process, it neither moves its store nor has a `checkSuccessor` (internal/daemon/reflector.go).

## Fix

A reflector refuses to save a file whose `data_dir` is another directory. The operator stops one reflector at a time, moves its store, and installs its file.
`evpn restart` still accepts a file that was edited by hand: that is the remedy for a failed disk, and the one reflector catches up from the others.

Rejected: moving the store at the next start, as a rack process does. A unit cannot write to the former directory, a copy of gigabytes would delay every reflector at once
after a power failure, and the file that names the former directory would be one more to lose.

Cost: `config apply` no longer renames a reflector. Test: `TestFileForNextStartNeedsItsResourcesAndStore`.

Found by a tester (a model). `test/bugs/operator/new_state_directory_loses_networks.py` shows it.
