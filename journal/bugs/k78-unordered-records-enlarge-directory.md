# K78: unordered records enlarged a table's directory

- **Found by:** `.ci/run`. `TestCopyOverAPartOfItselfReservesNoSurplus` failed in 41 of 500 runs, with up to 31 bytes per record.
- **Cause:** the product, not the test. `reserveDirectory` estimates the size of a copy from the hash range that its first records span. It took that range from the first and the last
  record, without checking the order. For an unordered batch the range is random, and a short one split the directory into up to 4,096 buckets. Batches of changes are unordered, and reach `Reserve` too.

## Fix

The range is the sum of the gaps between consecutive records. An unordered batch exceeds the hash space within a few records, and reserves no directory. The old test keeps its random input and its bound, and
passed 3,000 runs. `table.TestUnorderedRecordsDoNotEnlargeTheDirectory` fails without the fix (4,096 buckets for 1,000 records). The cost is one more hash per record for the first batch of an empty table.
