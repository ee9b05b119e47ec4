# Reclaims of a managed duplicate escape the backoff

Found in [a review by a model](../review-of-checker-and-tests.md).

- **Symptom:** with one managed MAC alive in two racks, some reclaims were not counted.
- **Cause:** `rejectAnnouncement` counted no conflict during the inquiry round, whose number is -1.
- **Fix:** it counts every round but 0.
- **Test:** `TestManagedReclaimsCountAsDuplicateDuringInquiryAndAfterProbes`.
