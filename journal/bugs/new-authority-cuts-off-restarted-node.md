# After a new authority, a restarted node of an unsealed fabric is cut off

Found by a tester (a model).

- **Symptom:** It required sealing, which none of its peers had.
- **Cause:** A new authority came with secret 1, and `auto` is resolved at each start.
- **Fix:** `evpn cert -i` creates no secret if the nodes' files in the inventory's `tls_directory` lack secret 1. Resolving `auto` again at each `config apply` was rejected: a rollout while only some nodes have the file would cut the others off, and a crash before it still would. **Remains:** on a machine without those files, the command cannot tell, so the manual says not to install the `.secret` files then.
- **Tests:** `test/bugs/clients/new_authority_cuts_off_restarted_node.py`.
