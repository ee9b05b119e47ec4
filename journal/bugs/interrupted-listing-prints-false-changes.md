# An interrupted first listing prints false changes

Found by a tester (a model).

- **Symptom:** Without `--list`, an idle fabric of 2,000 VMs gave 1,628 creations.
- **Cause:** Only the first listing was silent, whether it had ended or not.
- **Fix:** Listings are silent until one has ended.
- **Tests:** `test/bugs/clients/interrupted_listing_prints_false_changes.py`.
