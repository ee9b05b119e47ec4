# Missed lookups erase the evidence of a deletion

**Promise:** C21, L20. **Found** by a review of the code, and shown on real processes by a tester. Both are models.

**Trigger:** with `import: on_demand`, a guest sends to 30,000 unused MACs. The reflectors then restart from old disks, while the deleted VM's rack and its switch are down. The address returned on every node.

**Cause:** one map held a partial table's negative answers and its evidence of deletions, and was cleared at 16,384 entries. `dropInherited` cleared it too.

**Fix:** `partialTable.removed` holds the evidence, and nothing evicts it. `absent` is only a cache.

A removed key stays among those that the switch follows. Evidence of a key that is not followed was considered, because it would keep the selections short. But a later VM with that MAC and a lower claim time would then be denied.

**Cost:** one map entry per address that this switch had resolved and that was deleted, until it leaves the tenant segment or restarts. The key is also in each selection and in the reflectors' filters. A guest cannot cause such entries, but they have no bound.

**Tests:** `core/missed_lookups_erase_deletion`, `TestMissedLookupsKeepTheEvidenceOfADeletion`.
