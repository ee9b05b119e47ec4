# 0.3 discards a store of 0.4 as corrupt

A tester (a model) found it. `test/bugs/storage/previous_release_discards_store.py` shows it.

- **Showed:** one start with 0.3 lost the networks.
- **Cause:** 0.4 added records, but kept the name `format-2`, by which alone a release recognizes a later store.
- **Fix:** an empty file `format-03` beside it makes every earlier release refuse the directory. See [the rules for disks](../disk-rules.md).
- **Tests:** the script.
