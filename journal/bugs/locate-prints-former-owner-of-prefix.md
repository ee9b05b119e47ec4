# `locate` prints the former owner of a service IP

Found by a tester (a model).

- **Symptom:** After `vm update --prefixes` moved a /32, it printed the old VM, with exit 0.
- **Cause:** The guest's ARP had made a binding outside its subnet, and prefixes were tried only without a binding.
- **Fix:** For each record in a routed subnet, `locate` asks where the network routes the IP. The VMs of a prefix replace a record outside its subnet, and join one inside, which bridged senders still reach.
- **Tests:** `test/bugs/clients/locate_prints_former_owner_of_prefix.py`.
